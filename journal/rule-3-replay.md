# Replaying version 2's tests under version 3

A model that had not written [the rule](rule-3.md) did this. Pairs such as 96.5 / 1.9 are % of the honest verified / % of false claims accepted.

## The problem

Version 2 had 33 known issues, and about 130 tests of attacks and faults. Version 3 was designed in the arena alone. Nobody knew which issues it ended, or which attacks it let back in.

## What the replay found

The tests were rewritten for version 3, in `tests/audit`. Routes are as slow as before, but a pair now keeps its route. Where a test had set a standing by hand, the relays now earn it, and a long fault lasts 27 epochs.

**Nearly 40 cases failed under the draft.** The arena had shown few of them, since it has no address families, no skipped probes, and no liars who sleep or chain their claims.
So a new rule needs the old one's tests as well as the arena.

A known issue became a *limit* only with a test in `limits_test.cc`. That checks each of two worlds against the same reports: at most 15% collude, no honest prober is answered sooner than the fastest curve allows,
and honest pairs are no slower than the slow curve and a stated trouble. Without that last check, any flood could be passed off as bad peering.
Each page in [bugs/](bugs/) says how its issue ended.

Version 2's own tests shrank to two digests, which release 0.3.0's libraries also give. The tests that older pages in bugs/ name are in that release, 12eaaee.

## The mends

The first seven were measured together, by `report --rules 3 --first-seed 3100000 --seeds 4` with the anchors' routes, and not one by one.
The usual families went from 96.0 / 4.0 to 95.9 / 4.0, wild worlds from 91.3 / 3.8 to 91.4 / 3.8, and calm wild ones from 90.4 to 91.5.

| The hole | The mend |
|---|---|
| If the honest skipped 30% of their probes, a liar's own times joined it to their cohort, and 150 of 160 passed. | A pair ties two relays only on both reports. |
| Newcomers 1,020 km from a town of homes passed, since each home was credited with two lines. | Half of a line is sure, and the rest only as far as a quick partner has none. |
| Any number of newcomers passed from a host that just beats the curve. | Those who only just pass are rationed. |
| A newcomer chose a family that only an escort in the next town had. | The family must be common within 300 km. |
| A far or dead IPv6 address was vouched for. | Each family has its own vote. |
| Misplaced or lying witnesses got the honest called `other-country`. | A time that beats light places nobody on one end's word, or on a misplaced witness's. |
| With 50 times as many joiners as witnesses, the epoch was incomplete, so none could ever gain standing. | The gate counts only relays that have partners. |

The next two were measured together, on six seeds of kind worlds, and three for the launch.

| The hole | The mend | Before | After |
|---|---|---|---|
| Strangers and jurors used up the witnesses at a launch where a tenth have a history. | All picks go in rounds, the nearest first. | 46.4 / 0.0 | 88.8 / 0.1 |
| A refused flood vetoed the honest through their juries, in `central`. | Only believed jurors count. `ringed-hub` then accepts 63, for 59. | 92.1 / 0.3 | 96.3 / 0.3 |

The rest were measured by [switches](rule-3-replay/switches.patch). *Founders* are first epochs of six families, 48 cases a column. *Running* is `late-movers`, `late-denial`, `blackout` and `siege`, 20 cases a column.

| Change | Cases | Kind | Wild | Kept |
|---|---|---|---|---|
| None | Founders | 96.52 / 1.93 | 93.49 / 1.52 | |
| Unmet and quiet neighbours dissent from relays without seats | Founders | 96.5 / 1.9 | 93.5 / 1.5 | Yes: it closes eight tests. |
| Pairs on one machine show no line | Founders | 96.52 / 1.93 | 93.49 / 1.52 | Yes |
| Any disputed side needs proof of its own | Founders | 96.45 / 1.93 | 93.38 / 1.51 | No |
| The same for anchors only, with the other kept changes | Founders | 96.51 / 1.92 | 93.49 / 1.51 | Yes: 15 chained claims had let Singapore pass for Helsinki. |
| A higher floor under the blame, against founders at a hub | Founders | 95.93 / 1.93 | 93.26 / 1.53 | No |
| Dissent allows only for a sure line | Founders | 96.63 / 1.76 | 93.59 / 1.67 | No: slow homes then refuse their town. |
| Half of the usual dissent is taken off | Founders | 96.67 / 1.76 | 93.89 / 1.54 | No: a flood then passes in a partition. It is the best lead. |
| None | Running | 96.31 / 8.06 | 89.61 / 4.32 | |
| A refusal is remembered only while witnesses are quiet, with the unmet | Running | 96.32 / 8.12 | 89.92 / 4.51 | Yes: the honest had stayed refused for a day. |
| The same, and a stray with news has a full voice | Running | 96.16 / 8.16 | 89.72 / 4.22 | No |

## Attempts on the bound for `verified`

These are the draft's seven sentences. [proven-tier.md](proven-tier.md) has the attempts on its theorems.

| The sentence | The attempt | Result |
|---|---|---|
| 1. Newcomers have no voice. | 170 of them, and a walk from town to town for 35 epochs | It holds. But honest votes admitted them by a line that was counted twice, which is mended. |
| 2. A few honest witnesses refuse founders. | Skipped probes, dodging, sleeping, a rare family, a chain into the anchor | Each broke it, and is mended. |
| | [A larger crowd nearby](bugs/colluders-fill-a-small-anchor.md), [a false line](bugs/padded-rings-buy-a-line.md), [a claim 160 km aside](bugs/claims-beside-a-town-escape-it.md) | The liars pass. They can bring about the sentence's exceptions themselves. |
| 3. Movers face the same few. | [Rehearsing for two days](bugs/rehearsed-moves-are-no-news.md) | **Broken:** 40 of 40 pass against 20 honest witnesses. |
| | [Two towns that move together](bugs/movers-make-the-honest-look-moved.md) | It broke, since the honest were blamed, and is mended. |
| 4. Escorted movers are doubted. | [Five among 70](bugs/a-few-movers-hide-among-escorts.md) | It holds as worded, but so few pass. |
| 5. Escorted newcomers are doubted. | [A third of the town, and a feigned line](bugs/escorts-carry-newcomers-in.md) | It holds as worded, but 20 ms is then not "slow", and 9 of 60 passed. |
| 6. An outage opens no town to arrivals. | The honest answer, but miss the close | It broke, with 60 of 60, and is mended. |
| 7. As many colluders get a town refused. | [Two in a town of 100](bugs/a-close-case-does-not-recover.md) | It is true. |

Not replayed: the tests of version 2's ceiling, its carried-over verdicts and its record's internals, which version 3 does not have.
