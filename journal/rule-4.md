# Version 4 of the rule

A model did this. Pairs are % verified / % accepted, as means of worst epochs. [accuracy.md](rule-4-accuracy.md) has the final figures.

## The problem

Models that tested version 3 found that a few witnesses could decide for a thousand relays, at no cost to themselves. The arena had none of their worlds.
[Its description](../frozen/rule4/README.md#what-the-rule-aims-at) states the properties that version 4 aims at. The property tests then found three more ways in:
[framing](bugs/framing-excuses-movers.md), [slander by report alone](bugs/slander-hands-over-a-town.md), and [a slow hour of the honest](bugs/a-slow-hour-of-the-honest-lifts-a-refusal.md).

The first two attempts mended those cases, and hardly moved the means of the older families. The third is about the running network, and [the founders' trial](rule-4-founders.md) has a page of its own.

## The first attempt

These are [switches](rule-4/first-switches.patch), each alone on top of the base, on three seeds from 100. *Ringed* is % accepted of ringed movers.

| Switch | Gain | Report | Cost | Kept |
|---|---|---|---|---|
| Base: a witness's own loss, and no bar on a large country | An ordinary day's worst hour: 89.0 to 97.2 | 94.03 / 1.52 | Ringed 11.3 | Yes |
| Only deep movers charge a cohort | A slower route: 0 to 33 of 150 | 94.04 / 1.52 | | Yes |
| A refusal's charge ends | 24 epochs lost to 4 | 94.03 / 1.52 | | Yes |
| Strict proof saves broken pairs | A lost peering: 91.3 to 99.6 | 94.03 / 1.51 | | Only from anchors and large countries |
| Absence by the middle town | `blackout`: 7.4 accepted to 5.5 | 94.00 / 1.53 | | Yes |
| Over three are not across a border | A feigned fault: 158 liars to 0 | 94.03 / 1.52 | Leaves three open | No: nobody is |
| Noise grows with distance | An evening: 81.2 to 99.6 | 94.04 / 1.51 | | Yes |
| Moved by its own word | Slow reports: 40 to 84 | 94.00 / 1.50 | | With far pairs |
| No rush of movers | 5 ms: 94.2 to 98.2 | | Ringed 12.8 | Yes |
| Pairs with one town weigh √n | A slower route | | One case 0.2 to 97 | No |
| One town cannot bar its country | Five stallers: 600 lost to 83 | 94.15 / 2.06 | | No |

The base had admitted liars who ignore their near partners. By reading, their silence toward a witness in another town made it look firewalled.
So a partner that fails many others now shows nothing of a witness's loss. The workload that showed this was not at hand, so that is unconfirmed.

## The second

We tagged each wrong verdict with the step that decided it, and tried [more switches](rule-4/second-switches.patch) on four to twelve seeds from 100. So few seeds show only large effects.

| Option | Result | Kept |
|---|---|---|
| A shallow shift is no move at all | Calm wild worlds 94.2 to 92.9, and `rehearsed` 0.6 accepted to 4.1. The group of movers shields the steady from their trouble. | No |
| Take a relay's even gain off its shift | Calm the same, `rehearsed` 3.9, `late-empty` 19.3 to 21.0 | No |
| Both, and no move for those placed from abroad | One case of the second generator 70.7 to 76.3, with the costs above | No |
| Shallow movers stand with their cohort | The 5 ms cost nobody. `late-empty` 19.3 to 19.4. | Yes |
| Every town in an outage needs proof | `blackout` 97.4 / 1.23 to 96.8 / 1.11, and calm wild worlds 94.2 to 92.4 | No |
| Mutual dissent, refused seats heard, and no excuse by the first 30% of a shift, together | `late-movers` 94.0 to 92.9, `rehearsed` 94.6 to 91.8, `late-escorted` 1.85 accepted to 1.21 | Yes |
| That excuse stays where other towns watch | `late-movers` 92.4 to 92.9, `rehearsed` 88.6 to 89.3 | Yes |
| A shift toward near towns excuses too | 0.1 more | No |
| Size counts only with a deep or wide objection | Calm wild worlds 92.8 to 94.9 | Yes |
| At most half of a witness's silences are its own | `framing` 97.5 to 96.3 | No |
| Small countries stay barred though 30% are in doubt | One `late-denial` 96.1 to 86.4 | No |

## What our own mends broke

Another model attacked the first version 4, and found five faults that version 3 lacks. Its scripts show them mended. `Movers.*` tests the first four.

| Fault | Mend |
|---|---|
| A crowd of movers made their witnesses "leave by their own word", and 600 stayed verified. | Far pairs must show it too. |
| A cable fault passed for the witnesses' own delay, and hid movers. | Only what the other ends do not report is taken off. That cost one calm wild case two points. |
| An hour offline, or 6 ms of slander, wiped the memory of accusers. | It is kept while the refused hide, and movers are noted too. |
| One mover broke a pair with all of its town. | One refused stray's break counts for nothing. Two movers [still refuse a remote town](bugs/a-restart-after-a-neighbours-stop-refuses-the-town.md). |
| The switch made every witness an accuser for a day. | For one epoch. Slanderers can still add 5 ms to their own reports, pass for silenced, and so prolong a refusal. |

## What was left after the second

On the tuning seeds, before the second attempt, these points of the honest were lost:

| Cause | Kind | Wild | Second generator, seed 1 |
|---|---|---|---|
| Founders refused for dissent | 1.1 | 2.2 | 3.3 |
| Founders refused as odd | 0.7 | 1.4 | Under 0.2 |
| Lines of 15 ms or more | 0.9 | 1.5 | 7.6 |
| Honest relays taken for movers, on good lines | Under 0.1 | Under 0.2 | About 4 |

The last row is why version 3 fell under version 2 there. Congestion slows some of a provider's links abroad, so hundreds have moved at once. A new route within the town then puts them all in doubt, or nobody is left to vote.
We traced that on seed 1 of the second generator and compared options on five of its cases, so it is no longer wholly unseen.
Nearly all accepted liars are founders, or movers from towns with no honest witness. The next gain is in the founders' trial.

Nine ordinary days on routes fitted to real ones, on unseen seeds, verified at least 96.8% in every hour.

## The third: signs that add up

We traced the losing cases of the running network, and saw two causes again and again.

- **Escorts dilute every share.** The honest of a region all found the movers slower or silent, but were under a quarter of their partners. The same escorts then gave the other towns' vote.
- **Congestion passed for a move,** though a third of the routes abroad still proved the town.

So we [dumped 63 features](rule-4/third-features.txt) of each relay in 171 cases, and scored candidate rules on those in seconds, without their effect on later epochs.
The 103 attacks among them include 50 or so that were picked for losing, which makes their accepted share about three times the usual. Each row is one change to the second attempt's rule, in points.

| Ask for | Accepted, of 8.24 | Lost in those attacks | Lost in calm wild worlds | Kept |
|---|---|---|---|---|
| Outsiders' vote for a broken pair | -0.40 | 0.08 | 0.11 | From 30 ms |
| Other towns' vote after unusual silence | -1.14 | 0.27 | 0.05 | If the silence is in its region |
| The same from whoever has left | -0.47 | 0.09 | 0.14 | Yes |
| The same in an outage | -0.86 | 0.27 | 0.16 | If it is of several rooms |
| The same in a fault abroad | -1.05, nearly all one case | 0.24 | 1.23 | No |
| Outsiders' vote in a fault abroad | -1.05 | 0.29 | 5.07 | No |
| Other towns' vote for a single broken pair | -0.99 | 2.38 | 3.69 | No |
| Outsiders' vote where any objector finds it slow | -0.88 | 1.52 | 1.45 | No |
| Outsiders' vote from every newcomer | -0.53 | 0.13 | 0.73 | Only in doubt |

Refusing a country whose routes abroad are slow would stop a whole country that moves. But wild worlds are already under 95%, so that is not affordable, and the bug stays open.

These were then played in full:

| Option | Result | Kept |
|---|---|---|
| Signs that add up, and watched movers keep their say | The second generator's calm cases 74.0 to 76.3. The picked attacks 15.3 accepted to 8.8. | Yes |
| Watched with 3.5 ms of grace | 0.7 more there, but movers 1,050 km from Austria were watched. | No |
| A fault needs only half of the pairs abroad | About 1 more there, and one `late-empty` 24 accepted to 46 | No |
| A stray witness may pass on its own town's vote | 0.2 more there. `quick` 14.8 accepted to 16.1, and `escorted` 8.8 to 9.8. | No |
| Only outsiders' proof weighs against an objection | No gain, and one `late-denial` 97 to 85 | No |
| No allowance for filters | Three relays refuse Warsaw again. | No, but the accused are now in doubt. |
| Towns in an outage cannot prove each other | One `blackout` 25 accepted to 3. But 150 who stop [refused North America](bugs/more-proof-cost-the-honest.md). | No |
| A report that overstates the far world is void | Slow reports: 94.9 to 97.6 | Yes |
| So is one that overstates towns with 15% of the roster | [No gain](bugs/slander-that-spares-the-far-refuses-a-continent.md) | No |
| Only a seat that has left is an arrival, with the other mends for small shifts | The second generator 76.6 to 77.4 | Yes |

One case can swing by several points on any change, since each verdict changes the next schedule. So differences under half a point are noise here.

The new family `steps` earns seats with lies of under 1,000 km. It accepted 1.7% on twelve seeds from 100, and 5.8% at worst. Nearly all were seats that still seemed steady, like [rehearsed movers](bugs/rehearsed-moves-are-no-news.md).
We found nothing that separates those, slow lines, or movers from a town with no honest witness, from their honest twins.

`Objection::holds_against` is now `Suspicion`, a sum of points. `Court` did not get simpler.

On ten unseen seeds, with the founders' new trial, the usual families went from version 3's 95.5 / 1.8 to 95.5 / 0.8. The running network went from 95.3 / 5.0 to 94.8 / 3.5, and wild worlds from 92.4 / 2.1 to 91.3 / 1.4.
So `blackout` (11.0 accepted), `trickle` (7.2) and `stay-behind` (2.4) still miss the promise, and we did not trace those cases.

## The fourth: count the liars that a word would take

We tagged every verdict with the step that decided it, in calm wild worlds, the second generator's seed 1, 72 attacks by movers from seed 200, and twelve cases picked for losing. These are tuning seeds.

| Cause | Mend | Before | After |
|---|---|---|---|
| [Mistaken claims during a fault](bugs/mistaken-claims-refuse-a-country-in-a-fault.md) | They are not heard. | Calm wild worlds 93.7 | 94.6 |
| [Scattered movers](bugs/scattered-movers-refuse-their-towns.md) | A word that takes over 18% to be lying is not heard. | 75 in a made-up network | 95 |
| Congestion abroad put watched towns in doubt. | No proof is needed while the country finds them near. | Second generator 77.2 | 78.1 |
| A break cost both ends alike. | It costs more at the end that other towns find slower. | One `late-escorted` 13.9 accepted, one `outlying` 18.1 | 2.8 and 4.7 |
| [A crowd thins the honest pairs.](bugs/escorts-carry-newcomers-in.md) | Count separate broken pairs. This replaces the share of broken seats. | One `trickle` 53, `sprinkled` 9.1 | 8.9 and 1.4 |

Two mends for slander took that `late-escorted` back up to 6.2: [a cap on blame](bugs/false-silence-refuses-much-of-europe.md), and ending the bar on doubted towns at 20% of the roster.
The second was forced. With fewer false objections, one `late-denial` fell under the old 30%, and verified 88 in place of 96. So that bar still has an edge at which a smaller attack costs more.

These lost. Most were scored on recorded features, without their effect on later epochs.

| Option | Result |
|---|---|
| Leave unheard dissenters out of the usual rate | Scattered movers 75 to 60, since remote towns lost their allowance |
| No proof for any mover whose town does not object | Second generator +1.3, but movers accepted 3.4 to 5.6 |
| The same if it has no broken pair | +1.0, but one `sprinkled` +12 |
| No proof for steady seats that are watched | One `trickle` +24 |
| Outsiders for all of a town with separate broken pairs, whatever its size | One `late-denial` 83 |
| Outsiders for all beside a doubted group during an outage | Calm wild worlds -0.8 |
| Other towns for whoever was refused and still has two objectors | One `sprinkled` -14, second generator -0.1. The count of pairs gained as much. |

Each of the six properties has a test in `properties_test.cc` that fails on all eight seeds when version 3 judges it.
