# Attacks on version 5 by a model that wrote none of it

The question was whether version 5 has a cheap way in for somebody who has read its code and weights. On a running network it had four.
Three still stand, all much smaller than they were. One of them, the hamlet, is worse than in version 4.

## Method

A world is 7,650 honest relays at Tor's sites, on the routes between the RIPE anchors. A fifth have home lines, with a median of 7 ms. One pair and one report in a hundred are lost.
Attacks on lonely towns and empty places have 3,000. Liars take the anchor over 1,000 km from the claim that is least late for the honest, and no colluder answers an honest probe sooner than its route allows.
A running network has had five calm epochs. Versions 4 and 5 play the same world. The scripts need the measured routes, so they are not in the repository.

**Each figure is from one world,** and liars chose their best places, so a share is of those places and not of all.
The last weights were trained on kinds that were made from these finds. Their column is therefore no held-out evidence, except for the rows marked *new*, which had another seed and other settings.
No attack used gradients, address families, `--model` or the switch from version 4.

*First* is the version with weights 2a8447b4, and *last* the one with 4961ebd7. The first figures for the 130 founders and the 62 towns are from the weights just before those.

## Ways in

Figures are false claims accepted, in %, in the last epoch played.

| Attack | Version 4 | First | Last |
|---|---|---|---|
| **Flattered lines.** 100 newcomers copy lines of 16 to 22 ms. 600 truthful friends, spread evenly, report 12 ms of those nearby. 20 epochs. | 0 | 40 | 0 |
| **A hamlet.** The same, but each liar and two friends claim an empty spot 65 km from the town where the friends run | 0 | 96 | 6 |
| With eight friends for each of 60 liars | 5 | | 8, and 17 at worst |
| With four friends each, and lines of 15 to 21 ms (*new*) | 2 | | **30** |
| The same, 130 km from the town (*new*) | 57 | | 17 |
| **Moving homes.** 100 run truthfully as lines of 9 to 14 ms, then move and copy slower ones. The first and fifth epoch after. | 22, 20 | 92, 73 | **24**, 2 |
| From lines of 15 ms (*new*) | 21, 22 | | 12, 5 |
| **Quick routes, with no machine near.** Three newcomers for each of 43 routes that beat the curve by 35 km claim a spot at or beyond the witness. | 23 | 39 | 0 |
| Friends at the host claim the witness's town, and vouch for claims beyond it, on 31 routes | 27 | 20 (a draft) | 0 |
| The same, on five routes that beat the curve by over a fifth | 60 | | **53**, or 8 of 15 |
| Three newcomers each way between Denver and Kansas City, with no friends | 100 | | 33, or 2 of 6 |
| Thirty each way | 50 | | 0 |
| **Founders in empty places,** three to a place, 100 to 250 km from any honest relay | 92 | 49 | 62 |
| The same, over 250 km from any | 100 | 60 | **100** |
| 130 founders in each of ten watched towns | 10 | 9 | 1 |

The bold figures are open: [the hamlet](bugs/version-5-believes-a-hamlet.md), [moving homes](bugs/version-5-takes-a-move-for-an-evening.md) and [quick routes](bugs/version-5-trusts-the-fastest-curve.md).
Founders in empty places are among [the alike worlds](bugs/version-5-verifies-alike-worlds.md).

Most of these work best with a few liars to a place. The network refuses crowds well: the first hamlet fell from 96% to 19% with 900 liars. It also warms to a liar with time, so a run of five epochs showed only a third of the flattered lines.

## Ways to get the honest refused

Figures are the honest who are verified, in %.

| Attack | Version 4 | First | Last |
|---|---|---|---|
| None | 98.3 | 97.9 | **96.1** |
| **Dead keys.** 484 that never answer claim lonely towns for 50 epochs. | 98.6 | 93.9, and 95.4 after they left | 96.0, as without them |
| **One dead key.** Colluders outnumber 24 lonely towns for two epochs, and then leave one dead key in each. | 98.6 after 30 epochs | 89.8 throughout (a draft) | 96.0, as without them |
| Colluders are 36% of the 62 loneliest towns, and call their neighbours slow | 81 | 79 | **87** |
| 74 colluders do so in 12 lonely towns | 94.2 | | **93.9** |

The calm loss is the price of letting a few dissenters split a town. Some of Dallas's anchors are too slow with the rest, so all its 111 relays are refused with no attacker. It was so in three worlds of three.
With only a third able to split a town, the same world kept 97.9%. These are cases of [refused honest towns](bugs/version-5-refuses-honest-towns.md).

## What did not get in

These were played on the first version, or on the weights just before it.

| Attack | Result |
|---|---|
| 20 newcomers in each of 30 towns, with three escorts to a town | 0% |
| As many movers, who first slow down step by step, or at once | 6% at most in the first epoch, and then 1% or less |
| 40 to 1,000 founders copy lines of 16 to 22 ms, or of 7 ms | 2% at most |
| Newcomers in empty places over 250 km from the honest, with a friend in every town | 0% |
| 15% sit evenly, in hubs or around them, and report slow, silent or quick times in 12 patterns | 91% of the honest or more in two epochs, and nobody `rejected`. Warsaw and Dallas are what falls. |
| Forged quick times from abroad, to force `other-country` | 0.6% of the honest at most |
| 1,350 far newcomers who dispute small or lonely towns | No loss but Dallas |

## The proof, read against its code

| Gap in the first version | What became of it |
|---|---|
| One founder in an empty place 51 km off cleared a split town. Four such outposts in each of ten towns raised the liars who were proved from 650 to 1,298 of 1,300. | From over 100 km it still does (1,277), and only the network refuses them. The manual says so. |
| Liars who added 5 ms did not count as dissenters, and a lucky one could clear its party. | Estrangement is counted twice, and remembered. |
| An outage of an honest majority let an estranged minority prove itself. | It stays estranged while the majority is a third of the town's witnesses. |
| After 24 epochs in doubt, or refused, honest witnesses lost their voice for good. | Nothing ends with time but a proof. |
| One witness's word proved, whatever twenty others said. | A third of those as near must agree. |
| The bar and the anchors left almost no room for routes that beat the curve. | Both leave a fifth. |
| The switch gave an exact anchor to witnesses whom version 4 refused. | Only those whom it verified get one. |

The second, third and last were found by reading, and were not played. Two assumptions remain, and are easy to overlook:

- **No founder ever lied.** One that did keeps an exact anchor for ever, so the theorem is void within 1,000 km of its claim, however long the network has run.
- **Honest witnesses are at their claims.** An honest claim may be 100 km off, which adds as much to the 1,000 km. So does a lie that version 4 had verified at the switch, by its own length.

Reading found no overflow, and no dependence on order, threads or processor. A late draft ran clean under the undefined-behaviour sanitizer and the library's assertions.
That run had every weight at its limit, rosters of 2 to 800, claims at the poles, and two fifths of the times forged. No second processor was tried.
