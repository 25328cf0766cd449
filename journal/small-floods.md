# Floods of 50 to 400

The accuracy check floods three countries with the whole budget, and Iceland with 150. We played floods of 50, 150, 400 and 800 founders against 30 countries, most from Frankfurt,
and found two faults that no named attack shows. Figures are from the check's worlds in process, for one epoch, on seeds 11-16, which also chose the constants.

## Fifty liars took a tenth of the honest

Fifty founders who claim Ukraine lose the vote, and object. From Frankfurt they are slow with everybody within 1,000 km of Kyiv, so they accuse Poland and Romania too. That crowd is far
larger than its markets, so few objectors sufficed. We had believed that a wide story is a weak one, since its force is spread over more accused. The discount against a crowd grows faster.

The story has a gap: if all of Warsaw lies, then Warsaw's honest are outvoted and object as well, and nobody there did.

| Honest verified: mean (worst) | Before | A market needs an eighth of its expected relays to object |
|---|---|---|
| 50 liars in Ukraine | 89.6 (82) | 96.3 (95) |
| 150 in Sweden | 94.1 (91) | 95.4-96.5 (92-94) |
| 150 in Finland | 93.6 (90) | 95.8 (92) |
| 50 in the United States | 96.0 (85) | 97.2 (92) |

Those runs had the bar at 10%, 15% and 20%, between which little moved.

| Option | Numbers | Kept |
|---|---|---|
| Such a market is never in doubt | At 20%, 585 of 666 runs hold, against 511. At 35%, floods of Spain and Singapore pass, since their honest can be that few | no |
| It ignores only objections from beyond 250 km | At 15%, 797 of 1,008 hold, against 723, and as many floods pass as before. At 30%, three more do | yes |

We had compared the options only in worlds without congestion or mistaken claims. In a congested one, too few of Madrid's honest objected, and a flood of 1,350 passed. So a town of over 7% of the
witnesses hears all ([attack-search.md](attack-search.md)). Where Warsaw is that large, 50 liars in Ukraine again leave 83%.

## Small countries were accepted

150 liars in Ireland face 13 honest relays, and 18 objectors were needed. The discount against a crowd began only at 3% of the witnesses. In 14 countries, mostly small, a fifth of all false claims were accepted.

| Option | Accepted, in 504 floods | With no attack |
|---|---|---|
| Before | 20.8% | 469 of 480 runs hold, on `shifted` and sparse worlds |
| The discount from 0.8% | 8.8% | 459 |
| From 0.5%, plus twice what the markets expect | 9.4% | 465 |
| **That, but at most fourfold** | 11.5% | 235 of 240 on `shifted`, as before, with 0.1 points fewer verified |
| Poor hosts are heard against a crowd of 0.3%, not 8% | 13.2% | 87 of 90 on the check's worlds, against 90 |
| Both from 1% and 0.5% | 4.9% | 81 of 90 |

Every row trades honest relays for liars refused, and we stopped where the calm runs still held. What passes is a flood of a country whose honest are poor hosts, or are nearly as far from each other
as from the flood. Hecklers gain the same discount against a crowd that no market lists.

## False alarms of a capture

Two calm runs in 930 had Warsaw contested as a capture. Three providers share one point there, and witnesses abroad reach one of them by a detour. Those runs had 2-14 dissenters in the area, and 48 real
captures 13-126, so one from abroad now counts a quarter. Counting only those inside would have let one of the 48 through. A crowd of over 12% can still meet the bar, in about one run in a thousand.

Another false alarm came from colluders who report 0.05 ms for some relays, which made the others late. A best time now needs both ends.
