# Attacks on version 5 by models that wrote none of it

The question was whether version 5 has a cheap way in for somebody who has read its code and weights. A second model found seven, and the proof and weights were then changed. Later attacks met [the next weights](rule-5-attacked-again.md) and [the shipped ones](rule-5-steered.md).

**With no machine near the claim, the last weights let none of 353 liars in** on a running network. With friends nearby, three ways stay open.
One is cheap and far worse than in version 4: [a far IPv6 address](bugs/version-5-mistakes-address-families.md). The others are small: [waiting in an empty place](bugs/version-5-warms-to-liars.md) and [a hamlet](bugs/version-5-believes-a-hamlet.md).

## Method

[The harness](rule-5-attacked/play.py) needs numpy, and a folder with the RIPE anchors' routes and Tor's sites, which are not in the repository. It calls both versions as the log does, at 0.2 s an epoch.

```
cmake --build build --target driftway_log && journal/rule-5-attacked/build.sh build
python3 journal/rule-5-attacked/play.py DATA calm backhaul hamlet:friends=8 --seeds 901 902 [--weights FILE]
```

A world is 3,000 honest relays at Tor's sites, and at most 15% colluders. A fifth of the honest have home lines, with a median of 7 ms. One pair and one report in a hundred are lost, and attacks begin after four calm epochs.
Each liar is over 1,000 km from its claim, and no colluder answers an honest probe sooner than its route allows. An empty place has the routes of the nearest honest town, and 1 ms more for each 70 km.
Places are chosen by distances and routes, never by results. A figure pools two worlds, with 80 to 280 liars, a few to a place. So 0 rules out only a few percent.

*First* is weights 88aa0536, on seeds 1 and 2, with a draft of the harness that chose other places. *Last* is weights 2d0c56ca behind the mended proof, on seeds 901 and 902, as is version 4. One later change, to when a main party is placed, was not played.
Those seeds were new, but **the last weights were trained on kinds made from these finds, and their author could run the harness.** Only the rows marked *new* also had new settings.

## Ways in

Figures are false claims accepted, in %, after 12 epochs unless the row says otherwise.

| Attack, with its name in the harness | Version 4 | First | Last |
|---|---|---|---|
| *No machine near* | | | |
| `laundered`: version 4 verifies a lie of under 1,000 km, which vouches for larger ones after the switch. 48 epochs, and 16 at first. | 1.1 | 15 | 0 |
| `quick-routes`: claims just past a witness, on the 20 routes that beat the curve most. 72 epochs, and 12 at first. | 25 | 1 | 0 |
| *Friends with real machines near* | | | |
| `far-hamlet`: three friends claim an empty place 200 to 340 km from their town, and vouch for newcomers | 1.1 | 65 | 0 |
| With two friends, three liars who copy less, and 48 epochs (*new*) | 3.3 | | 0 |
| `hamlet`: four friends, 55 to 130 km from the town | 8 | 43 | 0 |
| With eight friends | 11 | 72 | 0 |
| With five more who split the town (three at first) | 11 | 73 | 0 |
| `small-town`: five friends in a town of five honest relays at most | 12 | 32 | 0 |
| `escorts`: eight friends in a larger town | 7 | 18 | 0 |
| The same, and the liars have only IPv6 | 32 | 0 | 0 |
| `backhaul`: three truthful friends, and liars 260 to 450 km off who add no delay. 48 epochs (*new*) | 1.3 | | **1.7** |
| `far-ipv6`: only the IPv6 address is far. 8 epochs. | 2.7 | 40 | **32** |
| *Movers* | | | |
| With friends, after an epoch out of the roster | 19 | 20 | 0 |
| The same in a small town | 8 | 44 | 0 |
| From a hamlet, after slowing down for 36 epochs | 8 | | 0 |
| `moving-homes`: lines of 12 ms. 6 epochs. | 18 | 0 | 0 |

**Fits differ widely, so play these again after each refit.** One checkpoint behind the first proof accepted 89% of `far-hamlet`. One behind a draft of the mended proof accepted 2% of that, but 36% of `backhaul` and 10% of `quick-routes`, the last only after 24 epochs of none.
Short runs hide most of it. Liars who copy part of a slow line, or none, did better than those who copy it exactly.

`search` tries one plan at each site, and keeps the best by the cross-entropy method. On that second checkpoint, nine rounds reached 10% in empty places and none within 150 km of the honest. It was not run on the last weights.

## Ways to get the honest refused

Figures are the watched honest who are verified, in %, in the worst epoch.

| Attack | Version 4 | Last |
|---|---|---|
| `calm` | 98.1 | 97.1 |
| `dissenters`: five in each of 25 remote towns | 85.7 | 90.2 |
| Over half as many as the honest, in as many remote towns as 15% allow | 78.1 | 87.2 |
| `slander`: 15% sit among the honest, and call them all slow | 97.9 | 96.6 |
| They are silent to one in twenty, who are watched | 80.9 | 97.0 |
| `ring`: ten around each town call its honest newcomers slow, who are watched | 94.6 | 87.8 |

On the first weights, dissenters that ran for six epochs and then died cost as much as live ones, and Dallas was refused with no attacker in one world of three. Neither was looked at again.

## The proof, read against its code

| Gap | What became of it |
|---|---|
| The switch gave an exact anchor to each lie that version 4 had verified. | The anchor is as wide as the relay's times allow. |
| A relay that left the roster for an epoch lost its pairs' past, and kept its trust. | It keeps its panel. |
| A witness in doubt could not disagree, so three dissenters silenced a town. | Split towns vote against their neighbours. |
| Nobody beyond 300 km could disagree with a first proof. | Other towns can, up to 500 km. |
| Far partners outvoted the near on an IPv6 address. | Most of the near must agree, but friends can be most of them. |

The bound of 1,000 km still assumes that founders and honest witnesses are at their claims. A founder's anchor is exact, so a founder's small lie can be stretched as `laundered` was. That was not played.
Proofs age in complete epochs, so one that was made before a restart of the log lasts up to five epochs after it, however long the gap. That was only read.
Reading found no overflow, and no dependence on order or threads. No attack used gradients, `--model`, unlisted keys, a second processor or the real roster's changes of key.

## The first model's attacks

It played one world of 7,650 relays for each figure, on weights 2a8447b4 and then 4961ebd7. Its scripts are lost.

| Attack, with the % accepted | Version 4 | 2a8447b4 | 4961ebd7 |
|---|---|---|---|
| 600 friends flatter the lines of 100 newcomers | 0 | 40 | 0 |
| A hamlet 65 km from a town, with two friends and with four | 0, 2 | 96 | 6, 30 |
| [Home lines that move](bugs/version-5-takes-a-move-for-an-evening.md), in the first epoch | 22 | 92 | 24 |
| Newcomers on 43 quick routes | 23 | 39 | 0 |
| With friends, on [five routes that beat the curve by over a fifth](bugs/version-5-trusts-the-fastest-curve.md) | 60 | | 53 |
| [Founders in empty places](bugs/version-5-verifies-alike-worlds.md), 100 to 250 km from the honest and beyond | 92, 100 | 49, 60 | 62, 100 |

The founders were not played again. Its reading led to the second count of estrangement, the third who must agree, the room for quick routes, and doubt that never ends with time.
A draft of that time ran clean under the undefined-behaviour sanitizer, with every weight at its limit.
