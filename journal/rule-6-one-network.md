# A refit behind version 6's proof, which we did not ship

## The problem

Version 6 judges with version 5's two networks. They believe movers who hide by silence, refuse the successors of small towns, and take twice the time of one.
We wanted one network that is no less safe on unseen seeds. **No fit was, so the weights are unchanged.** The lessons, the arena's `aged` group and a mend of the jury are in the tree.
The rest is [one-network.patch](rule-6-one-network/one-network.patch): the rule with one network and eight more facts, and its trainer. It holds no weights.

Models made and measured all of this. Figures are honest verified / false claims accepted, in %, as the mean of each case's worst epoch.

## Results on unseen seeds

These are seeds from 8400000, with the RIPE Atlas anchors' routes. We chose *one* before we played them. We chose *beside B* by the scenarios, after we had seen the first two columns.

| Cases | Shipped | One network | Beside B |
|---|---|---|---|
| `usual`, 28 cases | 96.7 / 0.3 | 96.6 / **1.1** | 96.8 / **2.2** |
| Wild worlds, 28 cases | 94.0 / 0.8 | 93.7 / 0.2 | 93.9 / 0.7 |
| `hard`, `sly` and `running`, 74 cases | 97.0 / 0.2 | 97.0 / 0.2 | 97.1 / **0.9** |
| `aged`, 3 cases | 93.9 / 0.0 | Not played | Not played |
| `lab/holdout`, 34 cases | 81.5 / 0.4 | 81.4 / 0.1 | Not played |
| Shuttlers, 5 seeds | 97.6 / 9.6 | 97.4 / 4.5 | 97.6 / 7.5 |
| A garrison that slanders the locals, 5 seeds | 95.2 / 0.1 | 95.3 / **2.3** | 95.3 / 0.7 |
| The worst of twelve attacks on thin towns, 5 seeds | 97.6 / 4.6 | 97.5 / 4.5 | 97.8 / 4.6 |
| Successors in data centres, of 115 | 38 | 90 | 62 |
| Newcomers in empty places, of 80 | 40 | 66 | 74 |
| Scenarios that fail, by which we chose | 97 | 90 | 88 |

One network is a draw: 0.41% accepted in the arena against 0.37%, with five scenarios mended that admit liars, and one new. In that one, 150 relays leave Lisbon and forge their reports, and all pass.
We first thought that harmless, since the shipped weights fail the same attack without the forgery. But they admit 68 of the 150 there.

*B* is version 5's second network. Beside it the refit fails no new scenario that admits a liar, and yet one `bait` case accepts 53%, and one `ringed-hub` 48%. So the scenarios do not tell how safe a fit is.

## The fits

All descend from version 5's first network, and have both of its networks as their *teacher*. No graphics card could be had, so they had six to eight cores, at about 100,000 relays a second.
The lessons gained worlds that begin with no founder, turnover, slower routes, and the plots `silent-movers`, `slowing-movers`, `thin-towns` and `carried`. So the scripted attacks above are of kinds that were trained on.

| Fit | Steps | What it was asked of the honest | Scenarios that fail, and new ones that admit liars | On three tuning seeds |
|---|---|---|---|---|
| 1 | 2,000 | 60% of the teacher's doubt of founders | 87, 8 | Slowing movers 16% at worst |
| 2 | 1,600 | No more belief in a founder than the teacher's | 87, 1 | Slowing movers 39%, and 0.4 fewer of the honest |
| 3, from 2, with `slowing-movers` | 1,200 | The same, only where the teacher refuses | 91, 3 | Slowing movers 0. One `outnumber` 63%. Lying founders carry in 83% of far newcomers. |
| 4, which is the patch's one command | 4,000 | The teacher's log odds both ways, but for newcomers in towns of up to eight | 93, 4 | No worse in the scripts. The arena 0.09 for 0.02. |
| The mean of 2, 3 and 4, less 1 in log odds: *one network* | | | 90, 1 | |

*Beside B* is that mean without the shift. Fit 2 also keeps a town with one slower route. No fit keeps a slow evening: about a quarter of the busy homes stay verified, as before.

What we learned:

- **Each fit has a few holes of its own,** and a closer copy of the teacher only makes them fewer. The mean of several fits' weights had fewer than most, and no one command repeats it.
- **Successors and carried liars are twins** but for their number. Fit 4 is therefore asked to believe only the newcomers of towns of up to eight.
- **A fit unlearns what no lesson asks for.** Fits 1 and 2 forgot how to refuse movers who slow down first, until a lesson had them.

Next time, fit several networks from nothing on a graphics card, distil all of them into one, and choose by hundreds of arena cases.

## The jury's price

With 1% of the relays on a detour inside their town, the jury took the others' proofs from 98.3% to 93.3%. Such a relay is the twin of a moved town's last local, so only how common it is can tell.
The large towns show that in each hour. A bereft juror now weighs as many witnesses as make four times their median share, from 20 to 90, and 97.4% keep their proofs. [The record](bugs/a-few-liars-refuse-a-thin-town.md) has the cost.

`shunning` stays at 90.9%. There colluders are half of a town, and fall silent toward the other half, just as movers do who hide. We found nothing that tells the halves apart.

## Shuttlers, in the proof

They survive in towns of 250 to 280 keys with 13 to 23 honest, where many movers meet no local. This is one such seed, with fit 1. We kept none of these, since the two that help cost a point.

| Change | Result |
|---|---|
| None | 97.8 / 31.5 |
| Who met no juror shares the fate of a tenth | 97.7 / 22.0 |
| Thin towns have up to 400 witnesses | 97.8 / 27.0 |
| A juror has lost three, and an eighth | 97.8 / 26.5 |
| All three | 96.8 / 5.5 |
| The first at a twentieth, the third, and less blame on jurors | 96.9 / 6.0 |

## A first proof over several epochs

After six generations 93.8% are proved. The rest are:

| Cause | Points |
|---|---|
| A line of over 15.7 ms | 1.2 |
| A line of 13.3 to 15.7 ms, which only a founder can have | 1.0 |
| Challenged | 1.1 |
| A town with no witness left, mostly on routes too slow for any proof | 2.2 |
| Others | 0.7 |

We let a newcomer of six epochs, in a town of six witnesses, have its first proof at 970 km. That gave 94.4%, which is still short of 95.
And more epochs are no more evidence. A host that beats the curve by a sixth gives a slow line's times in every one, so it would only have to wait. We did not keep it.
