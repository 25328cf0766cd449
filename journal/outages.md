# An attack during an outage

## The problem

The history check on 50 machines cut off 14% of the relays, all honest, for most of an epoch. That epoch was complete, and accepted 39% of the false claims.
Refusing the outvoted beyond the ceiling brought the same block to 2%, but that was a patch. No world of the lab had a wide fault, so we added one (`--set struck=...`).
It showed that **a flood passed in most epochs with such an outage**, for two reasons. A relay that is cut off is a stray, so it used up the room for refusals.
And it looks like a scattered liar, so it raised every town's allowance for dissent, to a third of the side.

## Result

`driftway-lab arena --family spread flood --first-seed 42000 --seeds 20 --set SETTINGS`, on seeds that were played once, after the last change.
Each cell is before → after, in %. Relays that the fault strikes do not count as honest.

| Settings | `flood`: safe | Accepted | Verified | `spread`: safe | Accepted | Verified |
|---|---|---|---|---|---|---|
| None | 95 → 95 | 4.9 → 4.9 | 95.8 → 95.8 | 100 → 100 | 0.1 → 0.1 | 97.0 → 96.3 |
| `struck=0.14` | 30 → 95 | 30.3 → 0.1 | 96.7 → 95.7 | 85 → 100 | 0.7 → 0.2 | 98.1 → 96.4 |
| `struck=0.3` | 25 → 85 | 43.9 → 4.8 | 96.5 → 95.2 | 80 → 85 | 0.7 → 0.3 | 96.9 → 96.7 |
| `struck=0.4` | 25 → 80 | 43.7 → 9.7 | 91.3 → 95.1 | 80 → 85 | 0.7 → 0.4 | 92.8 → 96.8 |
| `struck=0.5` | 25 → **45** | 48.9 → **26.0** | 52.5 → 86.2 | 90 → 75 | 0.6 → 0.7 | 50.6 → 96.2 |
| `struck=0.14 struck-in=region` | 65 → 80 | 9.9 → 8.2 | 94.5 → 94.9 | 95 → 95 | 0.2 → 0.4 | 95.0 → 96.0 |
| The same, with `struck-from=4` | 70 → 90 | 8.9 → 7.0 | 94.6 → 95.5 | 100 → 100 | 0.1 → 0.1 | 96.0 → 96.1 |
| `struck=0.14 struck-by=congestion` (40 ms) | 30 → 85 | 31.7 → 0.8 | 96.3 → 91.2 | 85 → 95 | 0.7 → 0.3 | 98.1 → 95.4 |
| The same, with `struck-ms=20` (after only) | **35** | **29.6** | 97.0 | 85 | 0.7 | 98.1 |
| `struck=0.3 struck-by=mute` | 85 → 85 | 4.8 → 4.8 | 94.8 → 95.1 | 90 → 90 | 0.3 → 0.3 | 96.9 → 96.0 |

So a flood can still pass when the network splits evenly, or when a seventh of it is slowed by 15 to 30 ms, which looks like so many slow lines.

**The mend has a price with no outage.** Liars who are silent, or feign a very slow line, are absent too, and leave their room to the honest.
On seeds 20000 to 20009 of the 14 families, verified fell from 96.0 to 95.8%, in `spread` from 96.3 to 95.1%, and the least from 84 to 81%. Accepted stayed at 3.0%, and
safe cases rose from 81 to 83%. We looked into one case of that block ([below](#an-attack-on-the-mend)), so it is no longer quite unseen.

The block from the 50 machines gave 12 of 1,361, as with no fault. That was before the change to the schedule, after which it cannot be judged again.

## What was tried

On seeds 0 to 33, mostly 12 to a cell. [options.patch](outages/options.patch) has the switches.

| Option | Numbers | Kept |
|---|---|---|
| Cut off: silent with most other towns, and with half beyond the region | `flood` at 14%: 49% accepted to 0. But an even split made 68% offline, and so did a dead second address. | no |
| Under 60 or 70% of the median's reach, and then under a quarter toward the rest | The same, but 49% at a split of 60 : 40 | no |
| Let the main part settle, in three passes | 8% at 60 : 40 | yes |
| Call such an epoch incomplete | Not built. Silent colluders could veto an epoch with 40% of the witnesses, in place of 58%. | no |
| A stray with a line of over 30 ms is absent | `flood` with 40 ms: 42% to 0 | near an anchor |
| The same at 15 or 20 ms, with a ceiling of 19.5 to 22% | `flood` with 20 ms: 39% to 4, but `spread` holds 50% of cases with no fault, not 68 | no |
| Every absent witness dissents from an unverified side | Verified falls to 75 to 86% | no |
| They do if they outnumber it | `spread` in a region's outage: 3.3% to 1.8. `empty` rose from 19 to 28%, since the outvoted do not lower the bar. | |
| The same, but they outvote nobody | 1.9%, and `empty` as before | for one epoch |
| [They also do against any side that was lately refused](outages/lately-refused.patch) | A few more safe cases, but two dead relays kept a town refused for 13 epochs | no |
| Credit for the last verdict only after two epochs, or growing over four | Hold 75% to 70 and 72 | no |
| No credit for the epoch that ended a refusal | Hold and safe unchanged | yes |

The last three rows come from the same run on 50 machines. Its world accepts 12 false claims, nearly all in empty towns, and after the outage it accepted 14. The two others shared a town with two honest
relays. They got in while it was disturbed, and the memory of that verdict kept them in.

## An attack on the mend

Whoever is called absent has no voice, so each test for absence is a way to silence the honest. Our first guess was that partners beyond the region cannot be stacked. They could be removed:
in `late-escorted`, 800 liars in Mongolia filled all the partners of Seoul's relays, whose far picks came last and were dropped. Seoul was `offline`, and 94% of the liars got in.
The schedule now pairs the four farthest picks first, and the test counts answers, which liars cannot take away, and not silences, which they can add.

[A review](review.md) found three more, none of which `driftway-lab search` had. Its programs are in [outages/](outages/).

| Attack | With the fault | Mend | After it |
|---|---|---|---|
| The dead count as absent for ever | One congested epoch cost a town 13, or all | Only those who were verified last time count | 1 |
| 1,350 founders with no machine claim towns that nobody else can prove | 79 to 93% verified | The same | 96.7 and 98.2%, in two of those worlds |
| A flood is silent toward a remote town, whose least time is then a far one | 38 of 109 floods got in, against 23 before | Congestion needs an anchor's timing from within 1,000 km | 23 |

The first two mends leave a town open from the second epoch of its outage on, as an empty town is. The third leaves congestion outside an anchor's region to count as slow lines.

## A penalty after healing

The history check then found a smaller fault. Four relays of one town went down with their witnesses, and were `too-few-witnesses` in that epoch. That counted as a refusal, so they came back `contested`.
It now costs no standing, like `offline`, which any liar could already choose. The 140 cases of seeds 20000 to 20009 kept their means. The table at the top is from just before this change.
