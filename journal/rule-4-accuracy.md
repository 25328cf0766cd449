# The accuracy of version 4

How the [rule](../frozen/rule4/README.md) fares in random worlds of 9,000 relays, 15% of them colluding. [lab.md](../docs/lab.md) defines the worlds and the families of attack. A case is *safe*
if its worst epoch accepts at most 1% of the false claims, and *holds* if it also verifies 95% of the honest. No figure depends on the hardware.

**The promise of 95% and 1% is not kept against every attack.** In kind worlds it holds on average against liars who join a running network, flood a country or spread out.
It fails where liars claim towns with few honest witnesses, or move away while those are down, and where real machines escort far ones. In wild worlds, fewer than 95% of the honest are verified.

## By family

```
build/driftway-lab report --first-seed 4300000 --seeds 10 --hosts hosts.csv --rtts rtts.csv
```

The rule was not tuned on these seeds, though an earlier form was measured on them. The files are the [RIPE Atlas anchors'](../docs/credits.md), and half of the kind worlds take their routes. Without them all routes are drawn, which is kinder.
`driftway-lab choices` describes each family. Figures are in %, of honest verified / false claims accepted, in each case's worst epoch. Every founder is trusted, which is the worst launch.

| Family | Mean | Worst | Hold, safe | Version 3's mean |
|---|---|---|---|---|
| **The usual families** | 95.9 / 1.8 | 80 / 54 | 71, 88 | 96.1 / 1.8 |
| `calm` | 97.2 / 0.1 | 95 / 1 | 100, 100 | 97.3 / 0.1 |
| `spread` | 95.8 / 0.1 | 94 / 0 | 60, 100 | 95.9 / 0.3 |
| `flood` | 97.2 / 0.7 | 95 / 7 | 90, 90 | 97.2 / 0.8 |
| `thin` | 95.8 / 0.1 | 91 / 1 | 60, 100 | 96.2 / 1.1 |
| `empty` | 89.0 / 4.4 | 80 / 38 | 20, 70 | 88.9 / 0.2 |
| `mixed` | 96.4 / 8.0 | 94 / 54 | 50, 60 | 96.3 / 8.1 |
| `small` | 97.0 / 4.1 | 95 / 40 | 90, 90 | 97.0 / 4.0 |
| `escorted` | 96.2 / 6.8 | 82 / 28 | 40, 40 | 96.7 / 8.8 |
| `bait` | 97.4 / 0.6 | 92 / 4 | 80, 90 | 97.6 / 0.5 |
| `denial` | 96.9 / 0.0 | 95 / 0 | 100, 100 | 97.1 / 0.1 |
| `late` | 97.4 / 0.1 | 94 / 1 | 90, 100 | 97.5 / 0.2 |
| `late-movers` | 94.9 / 0.1 | 89 / 0 | 50, 100 | 95.8 / 0.1 |
| `late-escorted` | 97.4 / 0.1 | 96 / 0 | 100, 100 | 97.4 / 0.1 |
| `late-denial` | 94.4 / 0.4 | 86 / 2 | 60, 90 | 95.1 / 0.4 |
| **Attacks on a running network** | 95.7 / 0.7 | 66 / 16 | 72, 90 | 96.7 / 1.4 |
| `siege` | 93.2 / 0.1 | 83 / 0 | 40, 100 | 96.0 / 0.2 |
| `blackout` | 93.7 / 3.0 | 66 / 16 | 60, 70 | 96.6 / 4.8 |
| `sleepers` | 97.4 / 0.2 | 96 / 1 | 100, 100 | 97.5 / 0.2 |
| `trickle` | 96.8 / 0.5 | 93 / 3 | 80, 90 | 96.9 / 0.5 |
| `waiting` | 97.0 / 0.1 | 91 / 0 | 80, 100 | 97.1 / 0.1 |
| `stay-behind` | 96.2 / 0.3 | 89 / 1 | 70, 80 | 96.3 / 2.4 |
| **The usual families in wild worlds** | 92.1 / 1.7 | 79 / 49 | 14, 88 | 92.6 / 2.2 |
| **No attacker for nine wild epochs** | 92.7 / 0.1 | 89 / 1 | 0, 100 | 92.3 / 0.1 |

A few cases make most of each mean, so blocks of seeds differ. Version 3 gives 95.3 / 5.0 on a running network on ten other seeds.
The false claims of `calm` and `denial` are honest mistakes.

Of 40 days with no attacker, on routes fitted to real ones and with Tor's concentration, 39 verify 95% in every hour, and the other falls to 93%.

Under 0.01% of the honest were `rejected` in any epoch. In a calm hour 0.3% of them lose their verdict, or 0.9% in wild worlds. Only 0.3% are `proven`, and no false claim was.
With the 539 real anchors as founders, 520 are verified.

## Harder attacks

`arena --family hard sly --first-seed 4100000 --seeds 2` plays 62 cases of attacks during wide faults, and of attacks that were made by reading the rule.
On average they verify 96.9% and accept 9.4%. Three quarters are safe, and the worst accepts 92%.

A [second generator](holdout.md) was written without sight of the rule, and has far slower lines and routes. In its seven cases with no attacker, on its seed 11, the rule verifies 77.8% in the worst hour and 81.1% on average.
Version 2 verifies 80.2% and 81.8%. Its seeds 1 to 3 were used to [tune the rule](rule-4.md#the-third-signs-that-add-up).
Its 25 attacks with false claims get 3.8% of those accepted in the worst hour, and one gets 32%.

On ten other seeds and drawn routes, our reading of [VerLoc](../docs/credits.md) gave 99.8 / 69.4 at its published threshold (`--verloc 0.2`), and 90.8 / 37.8 at 0.6.
It was designed against liars who pick claims at random. These pad their delays to fit.

## Which country

`arena --family near --first-seed 3700000 --seeds 20` plays liars hosted in another country, and counts what a client's default choice returns. These figures are of version 3.

| The liars | Of them, returned | Of the honest in data centres |
|---|---|---|
| Join a running network from 250 to 1,000 km away | 0.4% | 86% |
| Do so as founders | 4.3% | 84% |
| Fake lone towns of countries that have busy ones | 2.0% | 85% |

## What no rule can tell

Sometimes two different worlds give exactly the same reports. Every rule then gives both the same verdict, and is wrong in one of them.
Each row below is such a pair. `tests/attacks/limits_test.cc` builds the reports, and checks that both worlds could produce them with at most 15% colluding.
It also checks that no liar is `proven`, and that nobody honest is `rejected`.

| In one world | In the other | The rule |
|---|---|---|
| Honest founders are the only witnesses of a remote town. | They collude, and were never there, or have left and kept their times. | Verifies them, and any newcomer whom they vouch for. Their `countries` rules out none. |
| Some of a remote town are down, and the rest are honest. | Its honest are all down. The rest are lying founders who outnumber them, or move away just then. | Refuses seats, unless the missing are few or share a room. Verifies founders until the others return. |
| A newcomer is the first relay of a remote place. | It is far away. | Does not verify it. |
| A country's routes abroad become slow. | All its relays collude, and move away together. Or all but one do, whom they have always answered late. | Verifies them. |
| Some routes of a lone town become slower for good. | All its relays collude, and move to a hub. | Verifies them, after a day at most, unless nearby towns find them late. |
| Two groups in a remote town find each other far away, and the first lies. | The second lies. | Refuses both. So a few colluders can cost such a town its verdicts. |
| Six liars dispute a town that nearby towns vouch for. | The six are honest, and the whole region lies. | Verifies the region. |
| A few colluders dispute every town. | In one remote town the few are honest, and the many lie. | Verifies the many. |
| Two colluders keep answering their remote town late. | The two are honest, and the rest of the town has moved away. | Refuses the town for as long as that lasts. |
| Colluders are a third of a town's witnesses, and call a newcomer slow. | They are honest. It is far away, and the few dozen relays that place it collude. | Does not verify it. |
| A remote town is 22 ms from its only neighbour, 160 km off. | Its founders are just over 1,000 km away. | Verifies them. |
| Up to a third of a remote town's founders have a provider that adds 20 to 40 ms. | The town's other founders are that far away. | Verifies those others. |
| Four relays of a small remote town cannot reach each other. | Three have moved away, and ignore the town's last honest witness. | Refuses the four. |
| The route between two providers of a town goes from 14 ms to 20. | One's relays padded their answers, and have now moved just over 1,000 km. | Verifies them. |
| Far founders claim a town that has one honest witness, and are very late. | They are honest and their cable is slow. The one lies. | Does not verify the one, or its joiners. |
| One provider peers badly with another in its town. | Its relays are just over 1,000 km away, and colluders in the town vouch for them. | Verifies them. |
| Four witnesses share a machine on a slow line, which good cables hide. | They are in a data centre, and the rest of their town is far away. | Refuses the town. |
| A relay's line adds 20 ms. | It is just over 1,000 km away. | Does not verify it. |
| A relay's line adds 12 ms. | It is just over 1,000 km away, on a route that beats the model's fastest. | Verifies it. |
| In a study, most partners did not time a host. | It is far away, and only its friends timed it. | Does not verify it. |
| Two witnesses are cut off. | They are far away, and answer only each other. | Calls them `offline`, and lets them keep their standing for a week, or for good in a remote town. |
| Four relays in one room wrongly claim a town across the border, and a fifth is right. | The four are right. | Calls the fifth `other-country`. |

## Attacks that still win

These are faults of the rule, as far as we know, and no limits. The [open bugs](../README.md#known-issues) give each a test.
`driftway-lab search` looks for worse cases.

| Attack | Needs | Family |
|---|---|---|
| Claim towns with no honest witness, or whose routes abroad are slow | Founders, or relays that were there | `empty`, `late-empty`, `thin` |
| Vouch for far machines with real ones at the claim, or around it | Colluders there | `escorted`, `ringed`, `outlying`, `sprinkled`, `long-siege` |
| Move away from a town with few honest witnesses, or from among many escorts | Relays that were there | `trickle`, `feint`, `shedding` |
| Answer from several hosts, or from a very quick one | Patience | `anycast`, `quick` |
| Dispute or ignore many towns that nobody else can prove | A few hundred witnesses | `denial`, `shunning` |

So a launch should give standing only to claims that are older than the audit. `driftway-lab margins` finds the fewest colluders who get a false claim
into a country. That can be fewer than an honest relay's `margin` there, which is only about that relay.

## Over time

`driftway-lab longrun --seed N` plays 500 calm epochs, and replaces 0.5% of the relays in each, so that 92% of the founders leave. These figures are of version 3, on seeds 3700000 to 3700002, in %:

| | First 50 epochs | Last 50 |
|---|---|---|
| Verified | 97.5 to 98.2 | 95.9 to 98.3 |
| Countries served | 97 to 99 | 88 to 94 |
| Lose their verdict in an epoch | 0.38 to 0.43 | 0.28 to 0.34 |

That command fails above 0.1% in the last row, and so failed on all three.

A remote place is lost when its last witness leaves before a successor comes. We know no safe way to serve a new or lost one, since its first newcomer
looks just like a liar. To keep one, run at least two relays in the same town, and change the claim of only one at a time.
