# From the draft of version 3 to the rule that ships

A model did this. Pairs are % verified / % accepted, as means of worst epochs. [accuracy.md](rule-4-accuracy.md) has the final figures, and [rule-3-replay.md](rule-3-replay.md) another model's mends.

## The problem

The [draft](rule-3.md) accepted more liars than version 2. A [harness](rule-3/harness.cc.txt) gave each lost and each accepted relay its cause.
It also added noise that the arena lacks: 2% more lost probes, jitter, a lasting detour for one pair in 20, and providers that go down. With that and no attacker, objection alone cost ten points of the honest.
It summed small blames over hundreds of witnesses, and three were enough.

## What changed

These are tuning seeds, from 3101000. Each row has its own cases, between 12 and 1,700, and the rule changed between rows. Differences under about 0.5 in acceptance are noise.

| Change | Cases | Before | After |
|---|---|---|---|
| A fault's times are never a pair's past | Calm, wild | 89.4 | 90.1 |
| A witness objects only beyond chance, and the accused are tried as a cohort | Calm, noisy | 82.4 | 86.9 |
| Lag and proof weigh more, silence counts, and under an alarm all need proof | First epochs, kind | 96.4 / 4.2 | 96.0 / 3.1 |
| Lateness is relative to the network's own pace | First epochs, noisy | 89.5 / 3.8 | 90.3 / 4.5 |
| A refused witness may object if it is shown to be near | First epochs, kind | 96.0 / 2.9 | 95.9 / 2.5 |
| But not while liars trouble most towns | Other first epochs | 95.7 / 3.5 | 95.9 / 3.5 |
| A seat holds only news against arrivals, and less is presumed against them | Calm, wild, fast churn | 87.3 | 89.7 |
| A rush of arrivals needs proof | `outnumber`, `beside`, `aside`, `outlying` | 95.9 / 11.2 | 95.8 / 9.4 |
| But a launch is no rush | `launch` | 92.7 / 0.1 | 95.6 / 0.1 |
| Only the other party's shift excuses a new, deep rift | `feint`; `late-movers` | 22.1 accepted; 96.1 | 15.5; 95.6 |
| The few whom a fault spares do not speak for their cohort | Nine wild runs, chosen as bad ones | 87.1 | 90.4 |
| A disputed country cannot prove itself | First epochs, kind | 95.9 / 3.5 | 95.8 / 3.3 |
| Slander cannot bar a continent | The same | 95.8 / 3.3 | 96.1 / 3.4 |
| [Noise is gauged within countries](bugs/a-large-fault-passes-for-noise.md) | Calm, wild | 92.8 | 93.5 |

Not measured alone: steady seats face only new rifts, towns within 300 km object to deep ones, and an outage by itself no longer refuses steady relays. The last helps the honest and costs `blackout`.

The third row came from fitting linear models to 110,000 cohorts. The best new question was the alarm by itself, where the draft had multiplied it by lateness. The rule uses round numbers near those weights, so it has learned something of this arena.

## What failed

Most of the code is in [switches.patch](rule-3/switches.patch), and the draft's objection in [summed-objection.cc.txt](rule-3/summed-objection.cc.txt). Each change is in kind first epochs, unless it says otherwise.

| Idea | Verified | Accepted |
|---|---|---|
| Refuse whoever two objectors find slow, whatever its proof | −0.3 | −0.05 |
| An excuse must also hold toward far witnesses | −0.2 | −0.06 to +0.3 |
| Witnesses who are nearly refused weigh less | −0.1 | −0.04 |
| A cohort's own country weighs a fifth | −0.9 | −0.2 |
| A higher bar for strays while many towns are disputed | −0.2 | −0.05 |
| Presume less for the accused | −1.4 | −0.3 |
| Allow the middle town's rate of objectors | +0.2 | +0.4 |
| Charge a crowd twice as much. It would refuse any large remote town. | −0.1 | −0.3 |
| [Keep half of each panel for good](rule-3/lifelong-pairs.patch), in long wild runs and `shedding` | −5.6 | −0.8 |

All but the last lie on one frontier. Twice a change that looked free in first epochs cost 20 to 40 points in single cases of `spread` and `denial`. Read the worst cases, and not only the means.

## The judging

Seeds 3400000 to 3400039 gave 96.0 / 3.7 in kind worlds and 92.3 / 3.7 in wild ones, where version 2 gave 94.3 / 4.5 and 85.8 / 4.6. Three of their cases showed the last fault in the table above.
After that one change, seeds from 3500000 gave 96.0 / 2.6 and 92.5 / 2.7, for 94.2 / 3.1 and 86.0 / 3.0. The fall is the seeds', since version 2 shows it too. Both blocks together accept 3.15%, where the aim was 3.0.

The second generator gave 75.9 / 7.6 on seed 2 and 76.5 / 4.1 on seed 3, for version 2's 80.5 / 23.6 and 80.7 / 16.5. After the rule was frozen, its author read a part of [that generator's page](holdout.md), so it is no longer wholly blind.

## What to try next

- The second generator's honest share is four points under version 2's in worst epochs, and 1.5 on average. Look for what dips, in worlds of our own with more homes.
- Half of the verdicts that flap are homes with one congested hour. An hour's grace would end that, and would give every mover an hour.
- Give no seat in a town that is in an outage, against [a thin first epoch](bugs/a-thin-first-epoch-seats-liars.md).
- The rule has about 4,000 lines, many small factors inline, and was last timed as a draft, at 1.5 times version 2's time.
