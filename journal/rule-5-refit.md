# Disputes, outages and hamlets move into version 5's proof

## The problem

[The first form of version 5](rule-5.md) verified too few, failed 100 scenarios, and let single cases through whole. Sorting its honest losses by cause showed where to look.
These are % of the honest in each case's worst epoch, with the first weights, on seeds 100 and 101:

| Cause | `usual` and `running` | Wild worlds |
|---|---|---|
| No witness got a quick answer | 1.9 | 3.1 |
| Its town was split, mostly with no liar in it | 1.4 | 1.6 |
| It was estranged, or too few agreed | 0.7 | 1.8 |
| The network | 0.3 | 0.5 |

So a longer fit could not win the honest back. And the proof both split too often and too seldom: 1,350 founders against 44 honest did not split Singapore, since five times the usual dissent was more than 44.
Models made and measured all of this.

## Results

Honest verified / false claims accepted, in %, as the mean of each case's worst epoch. The arena's rows are `driftway-lab arena --first-seed 6600000` with the RIPE Atlas anchors, and `--rules 4` or `5`. Nothing was fitted or tuned on these seeds.
They were measured before the last mend, for Dallas below. After it, `running` gave 96.5 / 0.3, `hard` and `sly` 96.4 / 2.6, and the other three means were the same. The wild cases that hold fell from 25% to 18%.

| Cases | Version 4 | Version 5, weights `2d0c56ca` | Aim |
|---|---|---|---|
| `usual`, 6 seeds | 95.5 / 1.6 | 96.0 / 0.2 | 96.5 / 1: missed |
| `running`, 6 seeds | 96.8 / 2.1 | 96.6 / 0.3 | 96.5 / 0.5: met |
| `usual` with `world=wild`, 4 seeds | 91.9 / 1.9 | 93.4 / 0.9 | 95 / 1: missed |
| `hard` and `sly`, 2 seeds | 96.1 / 8.6 | 96.4 / 3.2 | 96 / 4: met |
| `lab/holdout`, seed 6600000 | 79.2 / 2.6 | 79.8 / 0.4 | 85 / 2: missed |
| A client's default choice returns, of the honest in data centres | 84.0 | 87.9 | |
| Countries served, in `usual` | 93.1 | 90.1 | |
| Judging 9,000 relays on one core of a busy machine, three runs in turn | 0.57 to 0.59 s | 0.39 to 0.40 s | No more: met. 30,000 take 1.4 s. |

The first form was measured on other seeds, where it had 96.1, 93.3, 93.0, 96.1 and 81.2 of the honest. So this work gained safety in the proof, and hardly any of the honest.

- Single cases are still bad: one `ringed-hub` accepts 79%, one `lucky` 57% where version 4 accepts none, one `anycast` 56%, and one wild `empty` 47%.
- 88 of 321 scenarios fail, where 100 did, and about 72 of them by a check that version 4 passes. 40 are refusals of the honest or of newcomers.
- Six of the seven outside scripts passed on seed 6600000. In the seventh, 300 founders took Dallas, since they had a tenth of other towns' vote. Now their share must also be no less than their dissenters', and that script passes on four seeds.
- [A tester](rule-5-attacked.md) found that waiting still pays: the network warms to some proved liars after one or two days, which is longer than any lesson.

The refit had learned that a relay with only IPv6 is a liar, since no lesson has many honest ones. So it refused all 23 relays of a test network that has no IPv4, at 97%.
That input now says that a relay lacks the family that most of the present witnesses have. We first counted all ids, and a model that read the change saw that colluders could tip that with unlisted ones. No lesson's inputs change by that. Networks in which 15 to 50% lack IPv4 are still unlike any lesson, and were not measured.

## The proof: each option

Figures are the honest who are verified in `usual` and `running`, and then in wild worlds, on one or two seeds from 100 to 400. Seeds differ by a point, so only figures in one row or table compare. The network believes everybody unless it says otherwise.

**Who can dissent.** A witness needed a pair within 5 ms of the curve, which a dozen among 300 seldom have. Now it also suffices that its town is 11 ms slower than its best pair, and twice that pair's line.
The proof alone then holds all eight towns of `TorLike.FoundersDoNotOutvoteATown` on the anchors' routes, at 9,000 relays on three seeds. Dissent by the gap alone failed: at 20 against 20 no main party is left to have a gap with.

**Other towns overrule a few dissenters.** On real routes a tenth to two fifths of Dallas, Paris or Berlin is 20 to 40 ms from the rest of its town. Version 4's vote on far places, summed over a whole party, gives such a main party 25 to 75%, and its dissenters mostly under 25%.

| A few dissenters split a town | Verified |
|---|---|
| Always | 95.6 |
| Unless its main party has 15% | 96.1, 93.4 |
| Unless it has 8% (we ship 10%) | 96.3, 93.4 |
| Never | 96.7, 93.6 |

A coastal town has no witness behind it, and so no share. Seattle, Sydney and Tokyo still fall to a few dissenters.
With every town voting, liars with six hosts placed all of France in `anycast` on seed 3100001. Interim weights accepted 81% of that. With no voice and no vote for split towns it was 26%, at a cost of 0.1 and 0.6 points.

**How few.** m is the town's witnesses.

| Dissenters | Verified | Why it lost |
|---|---|---|
| 1 + √m / 8, at least two | 95.6 | Two mistaken claims refused a town of 160. |
| 4 + √m / 6 | 96.4 | Three witnesses no longer stop 150 movers. |
| **The same, and a gap of 35 ms counts twice** | 96.0 | |

The usual dissent is the median town's. The mean is 6% on real routes, which a few hubs cause, and capping each town let `spread` split the hubs (95.3 against 97.7).
A witness that five of its strangers find silent or too early cannot begin to dissent, which gained 0.1.

**Missing witnesses split a town too.** That cost nothing in the arena and 0.2 in `lab/wide`. Five scenarios passed that had failed, and two failed that had passed.

**How many must agree with a later proof.** The worst case is `quick` on seed 3100001, in which colluders are a seventh of every town.

| Share | Verified | Liars proved in that case |
|---|---|---|
| A third, as before | 96.2, 93.2 | Not measured |
| **A fifth** | 96.7, 94.4 | 22% |
| A tenth | 96.9, 95.2 | 64%, and interim weights accepted 27% |

A tenth would have come near the aim for wild worlds. We tried it for half of the fit, and went back, since it is under the colluders' share.

**Estranged witnesses who are placed by their own vote** gained 0.2 at a share of 25%, and 0.5 at 10%, which colluders can forge. Judging them by other towns alone lost 0.4 in wild worlds. Neither is kept.
A host that peers badly is late toward everybody, just as a far one is. Believing all of them would gain 1.9 and 3.5 points, and would prove five times as many estranged liars in wild worlds.

**Hamlets.** A town's own witnesses now have only √m votes against the towns around it, which cost 0.04 and 0.14. That was not enough: [a tester](rule-5-attacked.md) got 43% in from 55 to 130 km off, and 65% from 200 to 340 km.

| For a first proof, other towns | Its liars who are proved, near and far | Honest, where 70% are newcomers |
|---|---|---|
| Allow 13.6 ms, within 200 km | 82, 94 | 92.8 |
| **Allow 7 ms, within 500 km** | 29, 53 | 92.5 |
| Allow less the wider the prover's anchor is | 75, 88 | Not measured |

The rest fell to a new kind of lesson. Three minutes of it took the same attacks from over 80% to 5%.

**Smaller mends.** Anchors take the reach of fibre. An old proof ends if no line of 30 ms explains the times. A relay that is barred or away keeps its pairs' past. An anchor that comes from version 4 is as wide as its times allow, which took a tester's 15% to 0.
A client's default choice returned few relays because `other-places` needed a relay's own proof from outside, where version 4 took its group's. It now takes its party's vote.

## A map of the quickest routes

[route_map.py](rule-5-refit/route_map.py) gives each town the quickest route into it from any far network with witnesses, as months of the log would. The bar is that less a margin.

| Margin | The bar gains | Relays in towns that a far host can then enter |
|---|---|---|
| 0 ms | 2.7 ms | 5.2% |
| 2 ms | 1.6 ms | 1.3% |
| 4 ms | 0.9 ms | 0.9% |

That is about a point of the honest. But no margin closes every town, the liar chooses the town, and it needs no machine near. So it would end the rule's first guarantee, and it is not built.

## The fit

Weights `2d0c56ca` come from `4961ebd7`, with zeros for eight new facts, by five runs of `python3 -m lab.train --start FIT --relays 9000 3000 1500 3000 --gigabytes 24` with the anchors' routes on 14 shared cores.
The proof and the lessons changed between runs, so no one command repeats this. The last run lacked only the proof's mends for first proofs, IPv6 and the dead.

| `--first-seed` | `--seconds` | Stopped after about | `--rates` | `--price` | Steps |
|---|---|---|---|---|---|
| 1000000000 | 1080 | 594 s | 0.003 0.0015 | 2 | 6,006 |
| 1200000000 | 1200 | 360 s | 0.003 0.002 | 2 | 2,949 |
| 1300000000 | 2700 | 540 s | 0.003 0.0001 | 2 | 5,698 |
| 1500000000 | 2160 | 972 s | 0.0025 0.0001 | 3 | 8,591 |
| 1700000000 | 1230 | Its end | 0.002 0.00005 | 3 | 13,833 |

That is four times the steps of the first fit. The lessons gained both address families, networks of 16 relays and up, whole countries as an aim, and the kinds `besieged`, `deserters`, `befriended`, `hasty` and `hamlets`.

The path for graphics cards ran once, for 45 s on an H200. Its gradients were within 0.3% of the cores', and it made 17 steps of 60,000 relays a second. The card was then withdrawn, and six other requests got none, so no shipped weight comes from it.

**One case swings with the fit.** Four checkpoints in turn accepted 82, 9, 16 and 97.5% of `anycast` on seed 3100001, the last two behind one proof. We ship the last, since to choose by that case would be to tune on it.
That case was traced and used to try changes of the proof, so it is no longer held out. Small French towns that the liars hold clear the large ones.

| Tried on it, with the last weights | Accepted | Cost in `usual` |
|---|---|---|
| A main party is placed only if its share is the larger, which we ship | 95% | 0.1 |
| And a split town is cleared only on a first proof's terms | 81% | 0.4 |

## What is left

1. Fit from nothing behind this proof, in one run, with lessons of 100 epochs. A graphics card would do today's work in a quarter of an hour.
2. Outposts. Lying founders in empty places can still clear or place a town, and only the network refuses them.
3. A relay with dead IPv4 needs a report that says "over IPv6 alone". `countries` is still empty for a remote town. No jury is drawn, so nobody is `proven`, where version 4 proved 0.4%.
