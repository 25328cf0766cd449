# The last mends of version 3

A model did this. Pairs are % verified / % accepted, as means of worst epochs. [accuracy.md](rule-4-accuracy.md) has the final figures.

## The problem

Fifteen bugs of the rule were open, and one had failed the outside check. We printed each charge in each bug's small test. Several had one kind of cause: a party to a dispute had a say in its own case.
Liars next door testified that the honest were late. A flood that woke during a fault refuted the fault. Boasts about relays without reports joined two cohorts.
The other find was unused evidence. A kept pair inside a town hardly ever breaks by chance, so it can expose one mover where no witness meets enough movers to object.

## What each change gains alone

Each row takes one change out, by [switches](rule-3-last-mends/switches.patch). The seeds, from 4000000, were not tuned on.
*Launch* is 12 first epochs each of `spread`, `thin`, `mixed`, `small` and `escorted`. *Running* is 8 cases each of `sleepers`, `stay-behind`, `trickle` and `late-movers`.
*Slander* is 8 of `late-denial`, and *calm* is 12 with no attacker. Both give % verified. Every variant judges the standings that the whole rule left.

| Without | Kind: launch | Running | Slander | Calm | Rough: launch | Running | Slander | Calm |
|---|---|---|---|---|---|---|---|---|
| Nothing | 96.57 / 3.23 | 96.33 / 0.31 | 95.58 | 97.60 | 93.74 / 3.27 | 94.35 / 0.52 | 90.45 | 94.45 |
| All of these | 96.66 / 3.24 | 96.42 / 0.39 | 95.72 | 97.64 | 93.91 / 3.44 | 94.40 / 1.09 | 90.62 | 94.50 |
| Broken pairs | 96.57 / 3.23 | 96.38 / 0.39 | 95.70 | 97.64 | 93.74 / 3.27 | 94.41 / 1.09 | 90.52 | 94.49 |
| Half the jury, if slow at home | 96.61 / 3.24 | 96.33 / 0.31 | 95.61 | 97.60 | 93.74 / 3.30 | 94.35 / 0.52 | 90.45 | 94.45 |
| Half as many slow founders get slack | 96.57 / 3.26 | 96.33 / 0.31 | 95.58 | 97.60 | 93.76 / 3.29 | 94.36 / 0.52 | 90.45 | 94.45 |
| No proof saves the slow and late | 96.57 / 3.23 | 96.33 / 0.31 | 95.58 | 97.60 | 93.74 / 3.30 | 94.35 / 0.52 | 90.45 | 94.45 |
| The disputed are hardly heard | 96.61 / 3.20 | 96.32 / 0.31 | 95.58 | 97.60 | 93.88 / 3.37 | 94.34 / 0.52 | 90.55 | 94.45 |
| A cohort moves as a whole | 96.57 / 3.23 | 96.37 / 0.31 | 95.58 | 97.60 | 93.74 / 3.27 | 94.35 / 0.52 | 90.45 | 94.45 |

Three more changed no figure: a full voice for those whom a fault spares, a larger core for an anchor, and counting only seats in a fault of seats.
So only broken pairs gain on average. The rest close attacks under test, and together cost about a tenth of a point of the honest.
Not hearing the disputed took 0.2 to 0.4 off the accepted on the tuning seeds, and little or none of that carried over.

Four changes are not in the table, and were measured on unseen seeds only with the whole rule.

| Change | Its own gain |
|---|---|
| Haste is remembered | The lone founder of the outside check stays refused. |
| In a thin epoch the missing dissent from a side | A region's quarter down at the launch, 24 tuning cases: 97.03 / 3.78 to 97.03 / 3.59 |
| A relay without a report joins no cohorts | [The world of the 500 machines](bugs/a-thin-first-epoch-seats-liars.md): 17.8% accepted to about 4 |
| A second address must answer witnesses afar | [Friends alone](bugs/friends-vouch-for-a-dead-address-in-an-outage.md) vouched for 3 dead addresses in its test, and now for none. How many honest addresses it withholds was not measured. |

## What failed

These are tuning seeds, from 3102000. Only the code of the first is [kept](rule-3-last-mends/crowded-strays.patch). The others were a line or a constant.

| Idea | Kind | Wild |
|---|---|---|
| A double bar for stray founders where a town has many | −0.16 / −0.07 | −0.37 / −0.12 |
| Refuse any founder that is slow at home and late, in doubt or not | −0.33 / −0.34 | −0.64 / −0.38 |
| A floor of blame of 0.75 | −0.07 / −0.01 | −0.17 / −0.03 |
| Lateness mostly by witnesses abroad | +0.01 / +0.04 | −0.11 / +0.05 |
| An alarm that is full sooner. It also cost calm, noisy worlds 0.2. | −0.18 / −0.25 | −0.12 / −0.38 |
| A milder alarm | +0.43 / +0.68 | +0.45 / +0.88 |

Letting no proof save a relay with broken pairs cost noisy worlds 1.5 points. Denying proof to every late member of a group in doubt cost `late-denial` and `framing` a point.

## What is left

- **Flapping.** Over half of those who lose their verdict in a calm hour have a congested line, which adds about 23 ms to all their pairs. Excusing that for an hour would meet the target, but a mover can add the same. We did not.
- **`blackout`.** We traced three of its bad cases. In each, movers leave while the honest of their town are down, and are refused when those return. That is a limit.
- **The second generator.** On its seed 5, with no attacker, the worst epoch of an ordinary day verifies 72% where the mean is 82%. Version 2 has 83% and 84%. We kept that generator for judging, and did not trace this.
