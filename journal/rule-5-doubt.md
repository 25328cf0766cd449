# Doubt only a party that shows no machine nearby, and fit again from nothing

## The problem

[After its refit](rule-5-refit.md), version 5 had slack in the false claims that it accepted, and none in the honest that it verified. It let single cases through whole, and its weights came from eleven runs behind changing proofs.
These are the honest that weights `2d0c56ca` lost, in % and by cause, in each case's worst epoch:

| Cause | `usual` | Wild worlds | 1,000 relays | `lab/wide` |
|---|---|---|---|---|
| No witness within 300 km | 0.1 | 0.1 | 1.6 | 1.2 |
| No quick answer | 1.5 | 2.9 | 2.1 | 4.2 |
| Its town was split | 1.6 | 1.1 | 1.3 | 2.3 |
| It was estranged, or too few agreed | 1.0 | 2.2 | 0.6 | 1.3 |
| The network | 0.1 | 0.4 | 0.2 | 1.5 |

So doubt cost more than slow lines did, and the network next to nothing. Most split towns had no liar, and one provider that peered badly. Models made and measured all of this.

## Results

Honest verified / false claims accepted, in %, as the mean of each case's worst epoch, on seeds from 7700000 with the RIPE Atlas anchors.

| Cases | Version 4 | From nothing, `8e2df2fb`, which we ship | Fitted on, `4a234533` | Aim |
|---|---|---|---|---|
| `usual` | 95.6 / 1.5 | 96.9 / 0.3 | 97.0 / 0.1 | 96.5 / 1 |
| `running`, of which one case has an epoch with nobody verified | 93.3 / 0.2 | 94.3 / 1.6 | 94.3 / 0.2 | 96.5 / 0.5 |
| Wild worlds | 91.6 / 1.9 | 94.6 / 0.1 | 94.8 / 0.4 | 95 / 1 |
| `hard` and `sly` | 95.9 / 6.7 | 96.8 / 0.7 | 96.8 / 1.7 | 96 / 4 |
| `lab/holdout` | 78.9 / 2.9 | 82.7 / 5.9 | 83.8 / 9.8 | 85 / 2 |
| Scenarios that fail, of 329, where 88 of 321 did | | 94 | 97 | |

**We dropped the fit from nothing on seeing `lab/holdout`, and then went back to it.** So that row is no longer held out. These are the % accepted by which we chose, on its seed 7700001 and the arena's 3100001, all behind the new proof:

| Weights | `hub-to-edge` | `ghost-town` | `shuttle` | `anycast` | `quick` |
|---|---|---|---|---|---|
| From nothing | 25 | 90 | 37 | 1.7 | 1.4 |
| The same, with a bar of 2 | 18 | 55 | 16 | | |
| `2d0c56ca` | 0 | 0 | 5 | 97 | 8 |
| That, after 4,000 more steps | 0.3 | 25 | 30 | 11 | 8 |
| **And after 7,800 more** | 3 | 0 | 54 | 10 | 0.8 |

**Four cases were too few to choose by.** On all of `lab/holdout` the chosen fit accepts more than the one from nothing, and `2d0c56ca` behind the new proof gives 82.2 / 4.2, with 87% of `move-away`. On another seed, behind the old proof, it accepted 0.4%.
Each fit has a hole of its own. Why the one from nothing trusts founders in empty places was not traced. `shuttle` probably pays for bridging a home's slow evening.

**On the second generator this work traded safety for the honest.** After the weights were chosen, both rules played its seed 8800000, which nobody had used:

| | Verified | Accepted | Worst case | Cases that accept over 5% |
|---|---|---|---|---|
| 8dc37a4c: the earlier proof, and `2d0c56ca` | 79.9 | 0.8 | 7.9 | 2 |
| 4391e975: this proof, and `8e2df2fb` | 82.7 | 5.3 | 33.1 | 7 |

The earlier rule has holes that this one closed, such as `anycast` and the long ladders, so going back is no plain gain.

## The proof: each option

Unless it says otherwise, a figure is the honest who are proved, with every witness believed: in `usual` on seeds 100 and 101, and then in wild worlds on seed 200. [causes.cc](rule-5-doubt/causes.cc) sorts the losses.

**Slow lines stay lost.** These are the points gained at a launch by admitting more, and the liars of `usual` that the proof would then also admit, though none of them adapted.

| Admit | `usual` | Wild | 1,000 relays | Liars |
|---|---|---|---|---|
| A bound of 1,100 km | 0.5 | 0.9 | 0.7 | 1.4 |
| A bound of 1,250 km | 0.9 | 1.6 | 1.3 | 3.9 |
| A bound of 1,500 km | 1.2 | 2.3 | 2.0 | 10.0 |
| Several witnesses within 970 km who together rule out 16 directions | 0.05 | 0.05 | 0.4 | 0.3 |

A host just over 1,000 km off copies a line of 17 to 24 ms exactly, so no network could refuse it within a wider bound. We expected more of the directions, which two far hosts would also defeat.

**Doubt.** Each row adds to the one before.

| Change | Proved | Liars proved in `usual` |
|---|---|---|
| None | 95.7, 94.0 | 20.5 |
| One witness renews a proof, where it took a fifth | 96.0, 95.1 | 21.7 |
| A few dissenters count only if none of the main party is quick with them | 96.5, 95.1 | 22.2 |
| A tenth of other towns' vote clears a witness, or the main party of a halved town | 97.1, 95.4 | 24.4 |
| 3% of that vote do | 97.3, 95.5 | 25.0 |

A quick pair between the two parties shows a real machine near the claim, so the second change keeps the proof's promise against liars who have none. It leaves escorted floods to the network.
With no rule for a few dissenters at all it was 97.4 and 96.1, and 31.5% of the liars. We kept that rule, since an earlier fit could not do its work.

We ship a twentieth for tight anchors only, 15% for estranged witnesses only, and a tenth for a main party that is placed nearly as well as the rest. That gives about 96.9 and 95.6.

| Tried, and not kept | Why |
|---|---|
| A dissenter counts only if it is 9 ms later toward its town than toward the quickest tenth of other towns | It gained 0.2 in calm wide worlds, and let founders take a second of eight watched towns. |
| A dissenter counts despite a quick pair, if most of the main party is 35 ms off | It is meant for escorted floods, and cost 0.2, 0.2 and 1.1 in calm wide worlds. On the anchors' routes the network refused such floods of seven towns in eight. |

**What a tester broke meanwhile.** [Its record](rule-5-attacked.md) has the attacks.

| Attack | Before | Mend | After, with the same weights |
|---|---|---|---|
| Small lies as stepping stones, to a claim 800 km from any machine | 97% accepted | No report beats the curve in an anchor. A first proof counts its distance three times, and an anchor a step twice. | 0 |
| The same with one key to a stone, and one liar 430 km out. The network knew only crowds. | 70% accepted | For a first proof the anchor of a witness over 16 km off counts twice. Going by towns did not stop steps of 40 km, and cost 0.2 where 15% are founders. | 0 |
| Two or three keys in each American town stall | 78% verified | Only halved towns lose their vote. | 96% |
| A first proof from 500 km, then one friend renews it from 1,010 | 18% accepted, with a twentieth for all | A wide anchor still needs a fifth. | Not measured alone |
| A far IPv6 address that is silent to whoever could catch it | 28% offered | If a fifth of the near object, other towns must place it. | 9.5%, with later weights |

For IPv6 we first refused an address that was silent toward one side of its claim. That gave 4% on one seed and 26% on the next, since friends in a small town outvoted its honest.
A relay with only IPv6 now needs a quarter of its region to have that family, and not a third. Where 30% have both and 10% only IPv6, that took the verified from 93.4% to 96.3%.

## The fit

The weights that were fitted on are `2d0c56ca`, with zeros for the new facts, after two runs of `python3 -m lab.train --rows 30000 --start FIT` with the anchors' routes, on 14 cores and behind drafts of this proof.
The first had `--first-seed 1800000000 --steps 4000 --rates 0.002 0.0001`. The second had `--first-seed 1900000000 --steps 13000 --rates 0.002 0.00005`, and was stopped at step 7,800.

The fit from nothing was `python3 -m lab.train --card` with the anchors' routes. It lost its card after step 11,000 of 20,000, and went on for 8,100 steps on cores with `--rows 48000 --first-seed 1100000000 --rates 0.0023 0.0001`. Workers do not wait for each other, so the command repeats the fit in kind, and not its bytes.

The lessons gained worlds of up to 100 epochs, providers that reach most others by a detour, lucky hosts, liars on several hosts who pose as direct routes, slandered newcomers, networks in which many have only IPv6, and studies with missing relays or pairs.
The network has four more facts: how much of the main party is quick with a relay, the other party's vote, its town's dissenters, and its anchor's width.

On the lessons themselves, going on from the old weights lost, which misled us. These are 420 lessons that no fit had met, of up to 3,000 relays:

| Weights | Relays learned from, in millions | Loss | Lessons that accept over 10% |
|---|---|---|---|
| `2d0c56ca`, fitted on behind the new proof | 100 more | 0.32 | 5.2% |
| The same | 280 more, with the rate still high | 0.36 | 5.5% |
| From nothing, at step 11,000 of 20,000 | 650 | 0.25 | 3.6% |

## What is left

1. Find what the lessons lack, since a fit from nothing is worse on another generator. The mean of several fits might close their separate holes.
2. Lessons with one-key stepping stones, and with slandered newcomers, of whom a tester still gets a quarter refused.
3. `countries` for remote towns, a relay with dead IPv4, and a new country's first witness. None was built.
