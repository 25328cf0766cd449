# Rifts: what keeps a town's locals from being diluted

## The problem

The jury of [version 6](rule-6.md) was tuned on towns with 9 to 15 keys for each honest local. Keys are free, so we tried 25, 50 and 100, and friends who feign faults elsewhere. Most movers then passed. Shuttlers still passed at 19%.

Models made and measured all of this, with 9,000 relays on the RIPE Atlas anchors' routes. Figures are honest verified / false claims accepted, in %, as the mean of each case's worst epoch. The weights are unchanged.

## Each part

These are from drafts, on six to eight tuning seeds from 9100. Each row leaves one part out of the last draft but two, whose shuttlers were 96.7 / 3.1.

| Without | Shuttlers | Elsewhere |
|---|---|---|
| The rift's weight of 250 | 96.8 / 2.9 | At 100 keys for each local, 29% pass and not 0. With feigned detours, 80%. |
| Witnesses who have lost only three | 96.7 / 4.4 | 0.08 more of the honest in wild worlds |
| The fate of a tenth, for those who met no juror | 97.4 / 6.1 | |
| That fate for relays that are later than their town | 96.8 / 4.0 | |
| No vote between disputed towns within 300 km | 96.8 / 3.9 | The three Italian towns get 23% in, and not 0.3. |
| No placing of a relay that has faded, or lost 30% of its town | 96.7 / 7.3 | 0.03 more of the honest |
| All of them | 97.7 / 19.2 | 0.1 more of the honest in `usual`, and 0.2 in wild worlds |

Two later changes won back some of the honest. In a town of over 170, a juror that other towns find later than the relay has no case: 1.3 points beside padding shuttlers, for about 2 more accepted at 50 keys with slander.
And a bearing need be only three fifths of the usual one and a third of the best juror's, where it was three quarters and a half. That gave one point under `shunning`, and cost nothing that we could measure.

## What failed

- **No discount for common detours in remote towns.** Feigned detours still got 29% in, since friends lift a town's bearing, and real ones of 1% cost up to 8 points.
- **A jury of the root of the town's size.** The discount is calibrated for a share, so rare detours refused Warsaw.
- **Every town shares its fate, also for dissenters.** One badly peered provider then refuses Dallas for good, and wild worlds lost 0.3 more.
- **No rift in a town of over 400 that has any bearing.** It spares Warsaw, which is remote and has 500 relays. But a thin town that friends fill to 404 is the same, and 80% of its movers passed.
- **Two lost pairs and some lateness, or silence twice in a row.** Each gained under 0.4.

## The price

Movers who pad their delays are jurors too. A few of them in Warsaw are the twin of a few locals among 500 movers, so all of Warsaw is refused while they are away. That is why padding shuttlers now cost the honest about two points more.

A model then showed that faults open rifts too. So a rift's weight now falls from 250 to 90 as bereft jurors become common in the large towns.

## On unseen seeds

These are from 9700000. Nothing was kept that they led to.

| Cases | Before | After |
|---|---|---|
| Shuttlers who hide by silence, 5 seeds | 98.0 / 12.7, and 31 at worst | 97.7 / 3.8, and 6 at worst |
| Shuttlers who pad | 96.9 / 0.7 | 96.6 / 0.7 |
| Feigned detours, at 25 keys for each local | 97.3 / 55.2 | 97.1 / 2.2 |
| Slander, at 100 keys for each local | 98.1 / 17.2 | 98.2 / 14.3 |
| `usual`, 28 cases | 96.4 / 0.8 | 96.4 / 0.8 |
| Wild worlds, 28 cases | 94.6 / 2.9 | 94.6 / 2.9 |
| `hard`, `sly` and `running`, 74 cases | 96.6 / 0.6 | 96.5 / 0.6 |

## One network, again

We played [the single network](rule-6-one-network.md) behind a draft of this proof, on seeds from 9200. It was as good in `usual` and in wild worlds, and better against slandering founders and feigned jurors.
But it accepted 2.4% in `hard` for 1.3%, with 84% in one `ringed-hub`, and still admits the 150 who leave Lisbon. So the weights stay, and no one command repeats them.
