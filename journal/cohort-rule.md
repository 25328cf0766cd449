# The cohort rule

## The problem

Rule 1 ([code and pages](rule-1/)) had 4,739 lines and 249 constants, one patch for each case of a fixed test. In random worlds it held 33% of the cases and
accepted 16% of the false claims. Six [sketches](sketches/) of about 300 lines did better. The rule starts from `capped`.

## Method

The independent Python arena takes 28 core-seconds a case through the command line, so its cases were exported once (`cohort-rule/export.py.txt`) and replayed
by a C++ harness that judges many settings on the same measurements. The design was therefore done in C++ and not in Python. A port of `capped` reproduced its published figures there.
Tuning used seeds 0 to 63 of the 14 families, and 416 wider cases: 30% homes, huge hubs, five cities, flat countries, crooked and straight routes, liars who drop their tells,
the best host at 1,015 km, and 2,000 relays. Below, *v* is % verified, *a* % accepted, and *safe* the share of safe cases in `flood`, `thin` and `late-movers`.
The rule changed between rows, and most rows play only the first attacked epoch or two, so compare within a row.

## Result

The Python arena on the built program, 40 seeds a block. Block 30000 was played before the last change (the last row of "Found by attacking it"), which it did not prompt.

| | 0.1.0, 30000 | 30000 | 31000, final | Required |
|---|---|---|---|---|
| `calm`: hold, v | 52, 94.4 | 98, 97.4 | 98, 97.2 | 95, 97.0 |
| `spread`, `denial`, `late`, `late-denial`: safe, hold | 99, 48 | 98, 86 | 98, **86** | 97, 90 |
| `flood`, `thin`, `late-movers`: safe | 43 | 92 | **90** | 95 |
| `empty`, `mixed`, `small`, `bait`: a | 23.1 | 5.5 | 6.7 | 8 |
| `escorted`, `late-escorted`: a | 30.0 | 24.9 | 23.9 | 29 |
| All: a | 16.1 | 5.3 | 5.5 | 6 |
| All: v, mean and least | 93.6, 66 | 95.7, 78 | 95.7, **83** | 95.5, 85 |
| Countries in `calm` | 91 | 96 | 95.3 | 95 |

The three misses pull against each other. A town that no other can prove, with a few dozen dissenters, is a flood's victim or a bait's, and the times are the same. Every setting that
gained a point of *safe* lost one to three of *hold*. The last three sweeps each gained under a point, so we stopped. There are 41 named numbers, and a few ratios inline, against an aim of 30.

## What each part gains

[sensitivity.txt](cohort-rule/sensitivity.txt) has 28 constants at about −30% and +40%, on the first integer version. All are flat but the ceiling, which must exceed the colluders
plus the strays (at 18%, *safe* is 57). The later constants were tried only as in the tables below.

| Removed | v | a | Other |
|---|---|---|---|
| Nothing | 95.9 | 6.1 | *safe* 93, hold in the easy families 88 |
| Proof | 92.3 | 7.2 | |
| Lateness | 96.8 | 12.4 | *safe* 76 |
| The allowance for scattered liars | 95.2 | 6.1 | Hold 72 |
| Not hearing the outvoted | 95.1 | 6.0 | Hold 71 |
| Dismissing dissenters who lag | 95.5 | 6.2 | Hold 85 |
| The falling bar | 96.3 | 7.7 | |
| Memory | 95.7 | 6.2 | *safe* 90 |
| Scaling to the epoch's routes | 95.6 | 6.0 | *safe* 96 |
| The disbelieved voting against | 95.9 | 6.1 | *safe* 92 |

## What was tried

| Option | Numbers | Kept |
|---|---|---|
| One ceiling in place of `capped`'s accusers, surplus and room | As good as a budget of caught liars, and a third of the code | yes |
| Testing dissenters by any undisputed cohort, as `capped` does | Liars frame the honest: *safe* 91, against 94 by proven cohorts only | no |
| Dismissing a whole cohort's dissent if it is late | *safe* 77 | no |
| Hearing lateness only from trusted cohorts | `empty` and its kin accept 14, not 5.5 | no |
| Lateness at any distance | They accept 15 | no |
| Taking the witness's line off before "quick" | Liars feign lines and adopt the honest: *safe* 52 | no |
| Soft floors, or floors 8% higher | v +0.2 to 0.3, *safe* −3 to −5 | no |
| Dissent from everyone within 300 km | *safe* 71: the honest are outvoted by the next town | no |
| A background by count, or by towns of ten or more | v +0.1, *safe* −2 | no |
| A charge for keeping refused company | *safe* +2, hold −3 | no |
| Remembering usual lateness, or weighing its change | Under 0.1 | no |
| Other rings, and fewer strangers | Within noise | 14, 10, 8, 8, 4, 1, 3 |
| Against escorts: counting partial dissent | Escorted 30 to 25, and `calm` holds 77, not 95. Two providers that peer badly look the same. | no |
| A veto on single relays that are slow with a neighbour and lag behind it | 30 to 19, but `calm` loses 1.3 | |
| The same, only where 15% of a side show it | 30 to 24, for 0.1 to 0.2 | yes |
| Forgiving one epoch to anyone verified last time | Flapping 0.39 to 0.10, but *safe* 89 to 82, since lucky liars get it too | after 8 epochs |

## A running network decayed

The arena's runs are short, and hid it. Over 500 epochs the first version fell from 97 to 92% verified and from 97 to 73% of countries, which is worse than rule 1. Founders join a cohort
at a fifth of their near pairs. Newcomers needed half of a vote in which sixty far witnesses with bad routes outweighed the one or two next door. At 2% churn for 100 epochs, on eight seeds:

| | v | Countries | Safety in `late` |
|---|---|---|---|
| As it was | 95.0 | 84 | |
| Cubed weights | 96.0 | 88 | Same |
| Newcomers' bar at 20% | 97.5 | 93 | Not tried: the sketches' learners beat it |
| The near witnesses alone may decide, and the bar is 40% (kept) | 97.1 | 93 | One wide case of 16 lost |
| The town alone may decide | 97.6 | 93 | One witness in a village verified 33 of 50 relays in Singapore |

It still misses 0.1% flapping on about half of the seeds. What flaps is slow homes at the edge of a cohort, and vetoed providers.

## Found by attacking it

None of these showed in the arena. `tests/audit/evasions_test.cc` keeps all but the last.

| Opening | Was | Mend, and its cost |
|---|---|---|
| The honest leave pairs unasked, or file nothing, while liars boast | 27 to 35% accepted at 30% unasked; 20% in a live run of 90,000 | A link needs both reports, and a relay that files nothing is a stray. Now 0.7 to 1.2%. About 0.15 of v. |
| Claiming a point 75 km outside the town | 150 of 150 accepted | Dissent from within 100 km, at a quarter. At 150 and 300 km it cost 0.1 and 0.4 of v. Beyond 100 km the attack still works. |
| Having only the address family that the town lacks | 20 of 20 | That is silence |
| The outvoted honest fill the ceiling, and the flood does not fit | All accepted | The larger party is charged less |
| Ten anchor members who sit in Berlin and report true times | Berlin rejected | Outrunning light is a charge, which proof can answer |
| A dead address that only friends report on | Offered in two epochs of a real run | Silence toward other towns is `offline` |
| One cohort over many towns, from hosts with very good routes | 79% and 44% accepted, by the search | 1 more if proven cohorts outvote it. Now 9% and 3%, for 0.1 of v. |

Left open: a witness that is silent toward all but a friend is never dismissed, since a region that is cut off looks the same. Escorted liars escape the veto by a near host, or by being slow with
half of their friends. Liars can turn a slow home's `unverified` into `rejected`, by giving it one time that shows no line.

One more came from a rehearsal, after the figures above. Two hundred relays joined four founders, who had no time to ask most of them, and 15 honest ones were `rejected`, since "not asked" then counts
as silence. It still bars a verdict, but no longer contradicts a claim. The vectors did not change. The rehearsal was not repeated, and `doctor` does not name this cause.

The last came from the history check on 50 machines. A partition cut off 14% of the relays, all honest, for most of an epoch. They filled the ceiling, the outvoted liars no longer fitted, and 533 of 1,361
were accepted. The outvoted are now refused whatever room is left, and the same block gives 27, for 50 more of the honest. With no ceiling at all it gave 12. The lab's 140 cases on seeds 20000 to 20009 have
the same table as before, and so has block 31000, which was played again. A flood is not outvoted, so it can still pass in such an epoch: the room should not be charged for relays
that were merely cut off, and [outages.md](outages.md) has the test that tells them from silent liars.
