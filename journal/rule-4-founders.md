# The founders' trial in version 4

A model did this. Pairs are % verified / % accepted. [accuracy.md](rule-4-accuracy.md) has the figures of the final rule, on unseen seeds.

## The problem

Nearly all accepted liars were founders. The goal was 96 / 1.5 in the usual families, and 93.5 / 2 in wild worlds.
**That goal is missed. On unseen seeds the changes here accept a fifth to a quarter fewer false claims, and verify slightly fewer of the honest.** Most options only traded one error for the other.

| All usual families, ten seeds from 4200000 | Kind | Wild |
|---|---|---|
| Just before these changes | 95.5 / 1.1 | 91.4 / 1.8 |
| Just after | 95.4 / 0.8 | 91.0 / 1.4 |

Those seeds have few bad cases, so the accepted share was within the goal before. The tuning seeds had shown a small gain in verified relays, which did not carry over.

We tagged each wrong verdict of the first epoch with its step, on up to 36 seeds from 100. *Kind* and *wild* are the seven usual families with lying founders.
*Second* is fourteen attacks of the second generator, on its seeds 1 to 4. We compared options on those, so they are no longer unseen.

| Points | Kind | Wild | Second |
|---|---|---|---|
| Liars who stand with a cohort | 4.1 | 2.3 | 10.2 |
| All other false claims | 0.3 | 0.1 | 0.1 |
| Honest refused for dissent | 1.3 | 2.9 | 4.2 |
| Honest refused as odd, mostly under the alarm | 1.6 | 1.9 | 0.4 |
| Honest on slow lines, in no cohort | 1.2 | 3.0 | 9.1 |

Most of those liars claim a town that no honest witness is near, from a host that is nearer to everybody than the claim is. Their times are those of an honest remote town.
A decision tree over some thirty features of a cohort found only priors there: size, the number of towns, ignored probes, and how many others are late.
The largest honest losses are countries whose cable is slow at the launch, so that nobody can prove them, and providers that are 25 to 45 ms from the rest of their town.

## What was kept

Each row compares two runs on the same seeds, of the first epoch unless it says otherwise. The base differs between rows, and differences under 0.3 are a case or two.

| Change | Gain | Cost |
|---|---|---|
| A founder that is too quick for its own claim cannot dissent. | Kind 96.09 / 5.32 to 96.30 / 5.06 | None seen |
| Several strays with a deep rift count double. | In a like form: kind 4.37 accepted to 3.56, second 5.33 to 4.18 | 0.2 in calm worlds |
| A refused founder gets no vote of its own. Its friends had voted in 736 of 1,227. | Kind 3.11 accepted to 2.75 | Under 0.2 |
| A flood of a lonely town needs proof. | `ghost-town` 50 accepted to 0 | An honest crowd there is refused for good. |
| The alarm spares cohorts of several towns, unless they are late. | With the other early changes, wild 91.6 verified to 91.9 | |
| The alarm starts at 2% of the roster, for 3%. | Kind 4.09 accepted to 3.43, wild 2.83 to 2.23 | 0.15 |
| It also heeds lateness within 700 km. | Kind 3.43 to 3.15, wild 2.23 to 1.34 | 0.2. With the last row, `small` on seed 0 goes from 98 / 53 to 90 / 25. |
| It counts late seats too, so it does not end as they get in. | None measured | None measured |
| Proof takes off at most 2.4 from founders. | Over four epochs, the harder families 13.0 to 12.5 | 0.05 |
| A refused founder has less proof, and no presumption against objectors. | Over four epochs, kind 2.32 to 2.20 | 0.3 of the second |
| One stray is enough against two founders. | Second 5.72 to 3.87, and the demo's case 2 liars to 1 | Under 0.1 |
| In a small unwatched town, only a plainly late dissenter excuses a deep rift. | `thin` on seed 0: 6.9 to 0.9. The means stay. | 0.4 under `bait` and `denial` |
| A relay that under a quarter of its partners timed is not judged. | A host that only friends timed is refused. | None in the arena |

Liars can get round the flood clause, by claiming more towns nearby or by staying under its size. They can also keep out of the alarm, by claiming only places from which they are not late.
So those two raise the price of the plain attacks, and bound nothing.

The cap on proof after a refusal is 1.0. At 1.6 the arena test's `calm` on seed 0 verifies 93.1% for 95.1%, through a close objection in Helsinki. That case decided between the two, so its passing is partly luck.

## What lost

The patches are switches with tracing, each on the rule of its hour.

| Option | Result | Patch |
|---|---|---|
| Only a chain from an anchor, the core or a broad cohort proves anybody, so that lying towns cannot prove each other. | Kind 95.4 / 2.78 to 91.8 / 2.09, and calm worlds 96.9 to 92.9. North America is refused. | [second](rule-4-founders/second-switches.patch) |
| Only those are heard in full on lateness, so that liars cannot make dissenters look late. | Kind 2.78 accepted to 4.05. Honest remote towns were exposing liars. | second |
| Odd cohorts cannot prove each other. | Kind 95.3 / 3.11 to 94.2 / 2.77 | [first](rule-4-founders/first-switches.patch) |
| Any large unwatched town needs proof. | Calm worlds lose 1.6, and Seattle and Chicago are refused. | first |
| A few ignored probes are odd. | Second 10.4 accepted to 8.9. But colluders' reports alone could then refuse any unproven town. | first |
| Nearly being proved is a defence. | 0.3 more verified, and thin launches 0.98 accepted to 1.75 | first |
| More slack for slow lines | Wild 92.4 / 3.14 to 93.0 / 3.68 | first |
| Less presumption for founders against objectors | Calm worlds lose 0.7, and the harder families go from 12.9 accepted to 10.8. | first |
| A cohort cannot speak for its own accused, or they are compared with their own group, or need more proof. | Each loses 0.1 to 0.3, and the worst escorted case stays at 98. | [fourth](rule-4-founders/fourth-switches.patch) |
| Towns within 300 km object to shallower rifts. | The harder families 14.0 accepted to 11.4, but kind 4.09 to 4.64 | fourth |
| Small unwatched towns get no allowance for usual dissent. | Second 5.58 to 4.53, but wild 91.9 / 2.83 to 91.8 / 3.06, and thin launches 0.85 to 1.28 | fourth |
| Lateness never excuses a deep rift in a small unwatched town. | Kind 95.3 / 2.03 to 94.3 / 2.09, and `bait` and `denial` lose 3.5. | [sixth](rule-4-founders/sixth-switches.patch) |
| A founder that a quarter of its town finds 45 ms away needs strict proof. | Second 85.7 / 5.25 to 85.0 / 4.21, and kind loses 0.17 for 0.11. | [fifth](rule-4-founders/fifth-switches.patch) |
| Proof grows more slowly with the vote. | The harder families 13.0 to 11.4, but wild 2.45 to 3.50 | [third](rule-4-founders/third-switches.patch) |
| In a thin epoch the missing dissent if they merely match a side. | One case 6.7 to 6.0, and the mean stays. | sixth |

We did not try a schedule that pairs dissenters, or letting a later epoch overturn a first verdict. Neither can change the first epoch, which the figures include.

## The worst cases that are left

On seeds from 100, with the anchors' routes, as last seen: `escorted` 108 (98% accepted), `mixed` 108, `small` 102 and 116, `empty` 116, and as founders `aside` 101 to 103, `outnumber` 103 and `anycast` 100.
The alarm can also fade within four epochs, and then admits those whom it had refused.

## `preview`

In 560 wild joins from seed 100, `preview` had 506 right, and 519 after a ping. The same machine really joining an hour earlier had 518 of 557.
[Judging contested trials alone](rule-4-founders/preview-alone.patch) gained one. So most misses now come from the rule, which often judges a newcomer differently from one hour to the next.
