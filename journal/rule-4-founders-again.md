# The founders' trial, a second time

A model did this, after [the first](rule-4-founders.md). The goal was two more points of the honest in wild worlds, fewer lying founders, and a simpler `Court`.
**That goal is missed.** What was kept ends a few large losses, and moves the means by a few tenths of a point. `Court` is no simpler.

## How it was measured

We judged the first epoch of about 300 launches: kind, wild and `everyday` worlds on seeds from 100, networks of 1,000, and the second generator on its seeds 1 to 3.
Some runs add 64 launches with Tor's concentration, and 34 escorted ones. A pair such as +57 / +106 is the change in points verified / accepted, summed over the cases of one run.
The runs differ, so only the ratio compares between rows. The options are [switches](rule-4-founders/seventh-switches.patch) on 6a7f4dfe.

Most honest losses are providers that are 20 to 60 ms from the rest of their town, and late toward other towns too. A far host that pads its answers gives the same times.
Boosted trees on a cohort's features lost 598 points of the honest and accepted 1,572, where the rule has 900 and 1,294. No group of further features changed that much.
So nearly every threshold trades one point of the honest for about two of the liars. Our first trees seemed far better, because one feature was the number of honest relays.

## What was kept

| Change | Gain | Cost |
|---|---|---|
| [A flood waits for a day at most.](bugs/an-honest-crowd-is-refused-for-good.md) | An honest crowd gets in. | So does a lying one that waits. |
| A partial alarm reaches only small cohorts. | `small` on seed 0 verifies 95% again. It was shaped on that case, and hardly moves the means. | `mixed` 103 now swings between 4 and 17% accepted on small changes. |
| A stray's rift against founders is that of its best pair. | Up to 0.7 points, by kind of world | None seen |
| [A main country's towns prove each other, and crowds there are common.](bugs/bad-routes-refuse-a-fleet-of-founders.md) | +22 / 0 and +64 / 0 | See the record. |

## Parties and waiting

Waiting is [now in the rule](rule-4-founders-last.md), and parties are [a patch](rule-4-founders/parties.patch).

**Parties.** A rift is mutual, so escorted liars object to the honest as the honest do to them. The accused are then both camps, who are as late as their objectors, and have the honest's proof.
The patch sorts objectors by whom they accuse, and hears each party alone. It was the only option against liars with a far better ratio: -11 / -112, and -4 / -113 on 66 new cases.
Those escorted launches went from 97.61 / 15.22 to 97.52 / 13.23. It was not tried against seats.
With it, the arena's `late-denial` on seed 0 fell from 96.7% verified to 87.4%. In its seventh epoch, stallers get most of the US put in doubt, so that its towns cannot prove each other.
That case passes with the patch on dd5499b9, which came later.

**Waiting.** In a thin epoch, a remote town with no seat waits for its missing founders, and that leaves no record. `TwoWorlds.TheSurvivorsOfATownAtALaunchOrAFlood` then passes.
Making every unproven town wait failed two tests, which demand that Madrid and Bucharest be verified in such an epoch.

## What lost

| Option | Result |
|---|---|
| The next schedule pairs a refused town's dissenters with each other. | +1 / 0 over three epochs |
| Dissenters who are farther from each other than from the accused count as one. | With those pairs, 0.2 points on the second generator, and none elsewhere. One case accepted 26 points fewer, and two 3 or 4 more. |
| A flood stands if its region finds it on time. | +25 / 0, but two later floods of Panama passed. |
| Every dissenter's rift is that of its best pair. | Up to 0.2 more, but `anycast` on seed 3100001 accepts 98%. |
| A country of 18% counts as a main one. | Liars make France or Poland so large, and all pass. |
| Less blame for shallow rifts | +57 / +106 |
| Proof with 7 ms of grace | +45 / +128 |
| More dissenters are needed. | +6 / +18 |
| Dissent counts a third during a fault abroad. | +15 / +16 |
| A dissenter counts in full if the accused report it as near. | -1 / -9 |
| A stray counts less if its rift is shorter than its way to any far town. | -22 / -2. Weaker dissent lets more late cohorts raise the alarm. |
| The alarm spares cohorts that are on time. | +55 / +94 |
| Lateness within 700 km counts toward oddness. | -9 / -35 |
| Objections weigh more beyond 45 ms. | -98 / -78 |
| In a thin epoch all the missing dissent. | 15 points of the honest, and more accepted, since the alarm stays off |
| In a thin epoch, unwatched towns with missing founders are odd, and proof counts less. | 7.6 points of the honest for 0.4, and 1.1 are still lost three epochs later |

## Each clause of `Court`, taken out

None was deleted. The last three do little in these worlds, but each closed an attack.

| Without | Result |
|---|---|
| The alarm | About +270 / +1,030 |
| The bar on a disputed country | +16 / +59 |
| The charge for being a crowd | Up to 0.4 more verified, and 0.2 to 0.7 more accepted |
| Double weight for strays | -10 / +46 |
| The test for misplaced dissenters | -27 / +16 |
| The third round of proof | +24 / +18 |
| Full blame in a small unwatched town | +8 / +1 |
| The trial of an anchor's sides | +1 / +1 |
| One stray against a handful | +1 / -2 |

## Undone

A model that tested these mends got a whole flood verified through each of two, so both were undone: [the main country's](bugs/bad-routes-refuse-a-fleet-of-founders.md), and [the end of a crowd's refusal after a day](bugs/an-honest-crowd-is-refused-for-good.md).
