# Version 6: the witnesses whom no number of keys outvotes

## The problem

On 43 independent workloads version 5 verified 93.2% of the honest, and accepted 4.5% of the false claims. Refits had only traded one hole for another, so we mended the proof and kept the weights.
The proof counted who agrees, and forgot who had stopped. Most liars got in at one kind of place: a town with at most ten honest relays, where one operator has nine keys in ten, and which a far hub can imitate.

Models made and measured all of this. Figures are honest verified / false claims accepted, in %, as the mean of each case's worst epoch. *Credulous* means weights that believe everybody. [verdict.md](../docs/verdict.md#witnesses-whom-nobody-outvotes) states the rule.

## Results

**Version 6 is much safer in thin towns, and verifies about half a point fewer. It misses its aims for shuttlers and for the honest.** The independent workloads and `lab/holdout` were not played.

| Cases | Version 5 | Version 6 | Aim |
|---|---|---|---|
| Movers who shuttle, and hide by silence | 98.3 / 99.4 | 98.1 / **14.7**, and 34 at worst | 2 |
| Movers who slow down first | 98.0 / 3.0 | 97.3 / 0.1 | 2 |
| A garrison that slanders the locals | 95.4 / 17.2 | 95.5 / 1.3 | 2 |
| Founders who slander the locals | 97.5 / 40.7 | 97.3 / 0.0 | 5 |
| The worst of twelve attacks on thin towns | 97.8 / 7.8 | 97.7 / 0.2 | 5 |
| The arena's `usual`, 28 cases from seed 7300000 | 96.5 / 0.05 | **96.1** / 0.05 | 96.5 / 0.5 |
| `running`, 12 cases | 97.3 / 0.0 | 96.7 / 0.0 | |
| Wild worlds, 14 cases | 94.7 / 0.0 | **94.3** / 0.0 | 95 / 0.5 |
| `hard` and `sly`, 31 cases, of which `outnumber` accepts 64% | 96.9 / 2.3 | 96.4 / **2.1** | 96 / 1 |
| Scenarios that are expected to fail | 98 | **97** | 50 |

The attacks ran on the RIPE Atlas anchors' routes with 9,000 relays, on three seeds that no tuning had used. We looked at the shuttlers' seeds afterwards, and kept none of the changes that they led to.
On two of the tuning seeds the thin towns were harder, and version 5 accepted up to 54%.
Seven older scripted attacks all fail, on one fresh seed. `ThinTowns` in `tests/attacks/version6` is the same kind of world, and counts proofs. There version 5's proof admits 50% of founders, 50 to 100% of movers and 99% of a garrison's newcomers. Version 6's admits under 5% of each.

## Where we began

Two earlier patches had never been joined. The first held relays to their past in 414 lines, blamed whoever had lost the largest share, and added elders.
In our thin towns it changed nothing: with four fifths moving it accepted 22%, or 55% with slander, as version 5 did. The few locals have lost the largest share, so they took the blame. And one escort with a good line gave its whole party a bearing.
So we kept its lost pairs and its elders, and wrote the jury anew, with no vote and no blame in a thin town.

## Each part

These are from drafts, credulous, on tuning seeds. The cost is in points of the honest in the worst of twelve calm epochs, in wild and varied worlds, where up to 5% of the routes change each hour.

| Part | Gain | Cost |
|---|---|---|
| Lost witnesses | Shuttlers from all to about 6%, with the jurors | 0.3 |
| Of that, losses in other towns up to 500 km off | Shuttlers 17 to 7 | 0.1 |
| Of that, two losses suffice if its bearing has faded | Shuttlers 5 to 3 | 0.1 |
| Jurors who have lost a fifth | Thin towns, with two fifths moving: 24 to 1 | 0.3 |
| Jurors who dissent | Slandering founders 40 to 4 | 0.3 to 0.5 |
| A thin town shares the fate of a quarter, and silence ends no challenge | Thin towns 5 to 2, and 1.7 to 0.1 | Not measured alone |
| Elders | A thin town's garrison 71 to 7 | 0, but up to 0.8 where a tenth leave each epoch |
| Lost pairs are kept for a week | Not measured alone. Without it the past is gone in two days. | 0 to 0.3 |
| Blame, outside thin towns | The honest beside padding shuttlers: 93.8 to 97.5 | Shuttlers 3 to 7 |
| The line by witnesses only | No false dissent in an evening | 0.05 to 0.15 |

## What failed

- **Clearing the side that other towns place as a group.** We coloured the lost pairs in two. Escorts who slander then share the movers' side, and 24% got in. Using the colours only to convict was safe, and won back too little for its size.
- **No jury where a third of the town is placed.** The escorts are that third: 24% again. It holds only for dissenters, who have no past.
- **Judging a witness by its bearing.** Half of the honest have a poor one, and lost their voice.
- **Two pairs that are silent twice in a row suffice, and no town with a jury places another.** Together they took shuttlers from 15% to 10%. But a seventh who fall silent then got 99% of Europe's edge refused, and the second change did that alone.
- **Heirs.** We showed the fitted part a witness with an anchor of under 150 km as a founder. Successors in data centres went from 35 to 97 of 108. A tester then had three lying founders in an empty place carry in 200 of 200 far newcomers, so we undid it.
- **Only founders as elders at the switch,** to stop a garrison that joins during the notice. Once the honest founders have left, 6% who stay and slander took the verified to 67%.
- **Elders only in thin towns** won back 0.4 in fast turnover, and would let a garrison of 170 in.

## The honest as a network ages

Nothing is mended here. Turnover takes version 5 from 97.9% to 93.9%, nearly all in the proof. An earlier study lifted each cause in turn:

| Cause | Points |
|---|---|
| The first proof's 800 km | 1.0 |
| Its third of the votes | 0.9 |
| Its line of 7 ms toward other towns | 0.6 |
| Anchors that only widen | 0.4 |
| Places with no witness left | About 1.2 |

Successors and newcomers in small towns, slow evenings and a town with one slower route are refused by the fitted part, and need a refit. Excusing evenings by hand admitted 9 to 62% of moving homes.

## The switches

A network goes from version 4 to 5 to 6, since a jump would let two releases sign different statements. So version 6 can only [heal](bugs/the-switch-strands-remote-towns.md) what the first switch did. It does so in every epoch, and not once, so no single hour decides.
The switch to 6 itself reads no epoch's outcome. Movers that version 5 took back, and [its anchors of small lies](bugs/the-switch-anchors-small-lies.md), stay.

## Next steps

[rule-6-one-network.md](rule-6-one-network.md) has what came of 1, 2, 3 and 5.

1. **Refit behind this proof,** on silent movers, thin towns and aged worlds. The weights believe a mover who hides by silence, and refuse one who pads, so that should close most of the shuttlers. Show them the challenge and the tenure, and drop `founder`. The arena has no aged family yet.
2. **Win back the jury's price.** One relay with a detour inside its town challenges all the unplaced there, and colluders who ignore small countries cost up to 8 points. Try to discount a juror who has lost relays that other towns place just as before. Check that against slandering escorts. [Old colluders can also disown a young town](bugs/old-colluders-disown-a-young-town.md).
3. **Shuttlers.** They survive where a few leave a large town, and where friends in the next town forge a bearing of 400.
4. **Founders** in a town of over 170 keys, or with escorts from the start. A garrison becomes elders in two to three weeks, and one that is there at the switch at once. Colluders among few elders let some of its newcomers in.
5. **Turnover.** A first proof at 970 km, where a third of six or more neighbours agree, gained 0.7 to 1.0, and proved 2 to 4% of liars on the best host. Ask that for several epochs.
6. Remote stranded towns, the anchors of small lies, dead IPv4, and empty `countries`.
7. **Speed.** Judging 9,000 relays on one core, without the position estimates, takes 520 ms, where version 5 took 490. `Losses` walks each relay's pairs three times, `pasts_of` repeats what `pair_codes` does, and `judge` copies the subjects to age them.
