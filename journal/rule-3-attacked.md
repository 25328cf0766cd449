# Mending version 3 after its first attackers

A model did this. Another [tried each sentence of the bound](rule-3-review.md), and a third ran the outside check. Pairs are % verified / % accepted, as means of worst epochs.
[accuracy.md](rule-4-accuracy.md) has the final figures, and [bugs/](bugs/) each attack.

## The problem

Attacks on a running network got 4% of their liars in. The [harness](rule-3/harness.cc.txt) now keeps two epochs of each case on disk, so a variant takes seconds and not minutes. It showed two causes.

- Only the doubted group was barred from giving proof. Its escorts in the next town were not.
- Only relays that passed were evidence, and those are the ones who met the fewest honest witnesses.

Models that attacked it then found some twenty ways round the rule that the arena does not play. Most were in what is remembered: a past could be shed, a seat could walk, and a sleeper could hold a town.

## What each change gains alone

Each row takes one change out of the final rule, by [switches](rule-3-attacked/switches.patch). The seeds, from 3800000, were not tuned on.
*Attacks* are 16 cases each of `sleepers`, `stay-behind`, `trickle`, `late-movers` and `spread`, and *slander* is 16 of `late-denial`. *Calm* is 20 cases, as % verified and % who flap.
Every variant judges the standings that the final rule left, so effects that build up over epochs do not show.

| Without | Kind: attacks | Slander | Calm | Rough: attacks | Slander | Calm |
|---|---|---|---|---|---|---|
| Nothing | 97.30 / 1.08 | 96.94 | 97.89, 0.30 | 94.27 / 0.53 | 92.78 | 95.15, 0.46 |
| A large group in doubt bars its town | 97.30 / 1.63 | 96.99 | 97.89, 0.30 | 94.28 / 0.59 | 93.50 | 95.15, 0.46 |
| A crowd of narrow newcomers needs proof | 97.30 / 1.24 | 96.94 | 97.89, 0.30 | 94.28 / 0.53 | 92.82 | 95.18, 0.45 |
| Those who expose movers cast doubt on others | 97.30 / 1.16 | 96.95 | 97.89, 0.30 | 94.28 / 0.70 | 92.81 | 95.15, 0.46 |
| An old quarrel is not held against the steady | 97.14 / 1.10 | 96.85 | 97.82, 0.33 | 94.17 / 0.53 | 93.16 | 95.09, 0.52 |
| Arrivals are doubted for many deep rifts | 97.30 / 1.10 | 96.94 | 97.89, 0.30 | 94.32 / 0.53 | 92.80 | 95.16, 0.45 |
| Failed newcomers are evidence | 97.30 / 1.10 | 96.95 | 97.89, 0.30 | 94.31 / 0.53 | 92.80 | 95.16, 0.45 |
| Half the usual dissent is taken off | 97.29 / 1.08 | 96.94 | 97.89, 0.30 | 94.19 / 0.53 | 92.77 | 95.15, 0.46 |
| A relay that all objectors find quick is spared | 97.30 / 1.08 | 96.94 | 97.89, 0.30 | 94.27 / 0.53 | 92.78 | 95.15, 0.47 |
| A witness's own queue is no news | 97.30 / 1.08 | 96.94 | 97.89, 0.30 | 94.27 / 0.53 | 92.79 | 95.15, 0.46 |
| A fault slows three quarters of the pairs abroad | 97.31 / 1.08 | 96.94 | 97.89, 0.30 | 94.27 / 0.53 | 92.78 | 95.15, 0.46 |
| A mover is back at 20% | 97.30 / 1.08 | 96.93 | 97.89, 0.30 | 94.27 / 0.52 | 92.78 | 95.15, 0.46 |
| Only a likelier mover loses its voice | 97.30 / 1.06 | 96.94 | 97.89, 0.30 | 94.28 / 0.52 | 92.78 | 95.15, 0.46 |
| A cohort's own quiet keep no dissent alive | 97.30 / 1.08 | 96.94 | 97.89, 0.30 | 94.27 / 0.53 | 92.78 | 95.15, 0.46 |

So four changes carry the gain. The rest are worth little or nothing here, and stay because each closes an attack under test or a fault seen in wild worlds.
The changes to what is remembered, to the schedule, to a lone witness's line and to who counts as offline have no switch. They were measured only with the whole rule.

## What failed

These are tuning seeds, from 3102000. Most of the code is in [first-round.patch](rule-3-attacked/first-round.patch).

| Idea | Cases | Verified | Accepted |
|---|---|---|---|
| Count late answers apart from silence, at a lower rate of chance | Running, kind; calm, wild | 0.0; −0.1 | −0.1 |
| Doubt a steady relay for its own slow pairs | Running, kind; calm, wild | −0.3; −0.5 | −0.2 |
| Doubt all of a town whose movers are exposed | Running; slander | 0.0; −0.4 | 0.0 |
| Every rush of newcomers needs proof. It would keep an honest fleet out of a remote town for good. | Running | 0.0 | −0.3 |
| [Raise the alarm by lateness nearby, or in the worst direction](rule-3-attacked/worst-lateness.patch) | First epochs; calm and noisy | −0.15; −1.0 | −0.5 |
| [A higher floor of blame where few witnesses are near](rule-3-attacked/floor-by-region.patch) | First epochs | −0.5 | 0.0 |
| Fewer witnesses refute a fault | Calm and noisy | −0.7 | 0.0 |
| A higher bar for strays without seats | First epochs | −0.3 | −0.1 |

Four mends were made and then undone or narrowed, and the arena's usual families showed none of the harm.

- *An objection refuses every newcomer.* Two slanderers could then shut Frankfurt.
- *Whoever exposes movers is believed about anybody.* Colluders then feigned a move, exposed each other, and refused 395 of a hub's 400.
- *A witness that is late for a day is dismissed.* A long fault of a cable then gave the town to its flood.
- *Arrivals are doubted for too many slow pairs of any depth.* That cost two points at a wild launch. Only the deepest count now.

## The judging

The rule was frozen, and then played on 40 seeds from 3700000. *Before* is 92df7b7e, whose arena did not round times. After the semicolon is the % of cases that are safe.

| | Before | After | Version 2 |
|---|---|---|---|
| The usual families | Not played | 95.8 / 2.3; 82 | 94.0 / 2.8; 85 |
| `spread` | 95.7 / 1.3; 68 | 96.2 / 1.0; 68 | 93.8 / 0.2; 93 |
| `thin` | 95.7 / 1.3; 75 | 95.8 / 1.3; 75 | 87.5 / 0.0; 100 |
| `late-denial` | 94.3 / 0.1 | 94.4 / 0.1 | 94.8 / 0.0 |
| Attacks on a running network | 94.2 / 2.5; 78 | 94.3 / 2.3; 86 | 93.1 / 15.7; 56 |
| `sleepers`, `trickle`, `waiting`: accepted | 1.3, 4.8, 1.2 | 0.3, 3.4, 0.3 | 31.0, 14.9, 0.1 |
| `blackout`, `stay-behind`: accepted | 5.3, 1.9 | **7.2, 2.2** | 16.6, 23.4 |
| `sly`, eight seeds | 95.8 / 13.5; 66 | **95.7 / 14.0; 63** | Not played |
| The usual families, wild | Not played | 92.2 / **3.2**; 78 | 85.8 / 3.0; 83 |
| The same, rough, 20 seeds | Not played | 93.3 / 3.3; 77 | Not played |
| Flapping before those running attacks | 0.40 | 0.34 | 0.44 |

So more cases are safe, but the means hardly moved, and the gain in `sly` on the tuning seeds did not carry over.
Why `blackout` got worse was not traced. Two mends for the honest are suspects: an outage now needs unusually many movers to cast doubt, and fewer quiet witnesses keep a dissent alive.
Seed 4 of the second generator gave 76.8 / 9.5, for version 2's 81.0 / 27.2.

## Speed

Four programs shared one busy core, once each. A verdict on 9,000 relays took 627 ms of CPU before, 458 after, and 332 under version 2.
Pairs are now marked at one end and joined in one pass, and a relay's directions are tallied only if some pair is slower. Of that gain, 21 ms came from skipping circles on which a witness has no weight.
Keeping the compiler from unrolling the tally's loops, so that it uses vectors, then took that function from about a tenth of the time to a twentieth. The profile is now flat.

## What to try next

- In wild worlds of 80 epochs, newcomers who never pass are 5 to 7 of the 8 to 12 points lost. Founders on the same lines get slack and a lower bar.
- Barring the doubted stops at 30% of the roster, so slander just under that costs most. Seed 0 of `late-denial` fell from 95 to 88%, perhaps so. No single switch brings it back.
- Seed 0 of `thin` now accepts 11% where it accepted 1.6, and no switch explains that. On 40 other seeds both families are as they were.
- Refused movers stay witnesses for a day, and seem to keep a small town's honest from meeting.
