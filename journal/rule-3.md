# Version 3 of the rule

A model designed it. Pairs such as 96.0 / 3.0 are % of the honest verified / % of false claims accepted, as means of each case's worst epoch.
A case is *safe* if it accepts at most 1%.

This page is about the draft. [rule-3-mended.md](rule-3-mended.md) has what changed before it shipped, and [proven-tier.md](proven-tier.md) the theorems that replace these.

## The problem

Version 2 verifies 84% of the honest in [wild worlds](rough-worlds.md), calls up to 3% of them `rejected`, and admits liars who wait for an outage or move behind real machines.
Five sketches showed that all designs meet one frontier within an epoch, and that a pair's own past is the evidence that carries over. This rule starts from that.

## The rule

A *witness* is a relay whose reports count. It has a *seat* once it has been verified. A *town* is 50 km around a busy point.
A claim's *rivals* are places 1,000 km or more away, in 16 directions.

**The schedule.** Each relay keeps a *panel* of 37 witnesses from rings around its claim, with the least time of each pair. The beacon redraws a twelfth of a verified relay's panel in each epoch.
A seat that is not verified, or has moved, keeps all of it, so it can neither redraw it nor shed its past by waiting.
Each epoch also draws five *strangers* evenly from all witnesses. A *central* relay has 40% of the witnesses within 700 km, and draws 17 *jurors* evenly from those, in place of its middle rings.
Both are fresh in every epoch, so no choice of keys or claims can stack them. Partners average 96 in a first epoch, and 85 later.

1. **Times.** Silence is slow, and so is a time that beats light. A pair is *quick* if, by both reports, no route could give it were one end 1,000 km off. A relay that most of its strangers cannot reach is offline.
2. **Who moved.** A seat has *moved* if 27% of its kept pairs with other towns are 3.5 ms slower, or 54% of those that told against one rival. A pair that is 7 ms slower is *news*.
   If a country's whole region is slow abroad, with nobody missing and almost nobody spared, that is a *fault*, and those pairs are set aside. A fault can be seen in a first epoch too.
3. **Cohorts.** Witnesses group by quick pairs. One of over 18% of the roster is an *anchor*, and stands. A *side* is a cohort's new, steady or moved relays in one town.
4. **Charges.** A charge of 1 refuses a cohort.
   - A witness *dissents* from a side near it whose cohort has shown it no good time. Dissent counts in full from 0.6 + 0.1 √m witnesses. It is then worth 1.05, more if the rift is deep or is news,
     and more or less **by which of the two parties other towns find later**. Seats are compared with their own past, by anchors and far witnesses only.
   - Having moved, a refusal last time, and strangers who find it too fast all add to the charge.
   - Without seats, being late or a crowd adds too. Many late groups at once raise an *alarm*, which multiplies that.
   - Other towns' vote against its worst rival takes off up to 3.
5. **The vote.** Strays and movers need 20% of the believed witnesses against every rival, and newcomers 40%. The bar rises when few witnesses report. A relay without a seat is also held to the mean of its last votes.
   A town may have a few founders who pass only with slack for a slow line. A central relay fails if its jurors can tell it from a rival and under 25% do.
6. **Objection.** Where too many witnesses find a part of a town's new, steady or moved relays slow, other towns must prove each of the group. An old slow pair is presumed to be a bad route,
   unless it is deep, the town is a crowd, and the relay is later than the witness and unproven. News needs none of that. Troubled towns of one country cannot prove each other. Missing witnesses count as objectors.
7. **Standing.** A newcomer is a witness after three verified epochs, and a town gains one and a sixteenth an epoch. A town's first must lie among the witnesses who place it.
   A refusal's dissent fades over a day, so it outlasts its authors. After 24 refusals a witness is a newcomer again, if its town has a verified seat.

**The gate.** An epoch is complete if over half of the roster report answers from a quarter of their partners. With 28% of the honest gone and the colluders silent, 61% do. In any complete epoch the colluders are under a third of those heard, and step 5's bar is above their share.

**Findings.** `rejected` now needs a point outside its country, or the second theorem below. Slowness is never an accusation. A verified row is reconciled: its estimate lies within `within_km`, and its radius and countries are cut to that distance.

**The launch** is by `Standing::of_founder()` for those with an older history, and the default standing for the rest. **The switch** is by `Standing::carried_over()`: a witness that version 2 has verified is seated, and one that it refuses starts with a full dispute against it.

A standing takes 167 bytes. Panels name witnesses by a tag in their standing, so nothing has to be renumbered when the roster changes.

## Two theorems

Assume that at most 15% of the N relays collude or are over 15 km from their claims, and that the roster is fixed before the beacon is known.

**Proven.** Take a relay whose answers come from one host, over 1,000 km from its claim, which is no faster than the model's fastest curve toward any honest juror. In any epoch, the chance that it is proven is at most 1 in 100.

The host lies in one of 16 sectors. A juror counts against a sector only if its time beats the curve from the sector's nearest point, so no honest juror counts against the host's. The relay picks 17 jurors, and each colluder picks at most 17,
evenly from pools of at least P witnesses. So the number of colluders among its jurors is at most a sum of independent trials with a mean of 2 × 17 × 0.15 N / P. Such a sum has a thinner upper tail than the Poisson law.
The threshold is where that tail falls under 1%: 23 jurors, when all relays are witnesses. Nothing here depends on who is believed, on standing, or on the past, so it holds against escorts, founders and movers alike.

**Rejected.** The chance that a claim within 100 km of the truth is `contradicted` in an epoch is at most 1 in 2,000. No honest stranger can measure a time that beats light, and the same count over five strangers gives a threshold of eight.

Both are chances, and not certainties: with 85 partners of 9,000, all of them could collude. The price is that **few relays are proven**, since only the middle of Europe has over 15% of the roster placed to rule out every rival, and 38 jurors show that only where it is far over.
Pooling epochs would prove more, but not against movers. With 24 jurors and a pool of 33%, the share rose from 4 to 7% in calm worlds, at 100 partners and 0.4 fewer verified.
The fastest curve is a 2nd percentile, so real hosts beat it toward a few, and a relay with several hosts is outside the theorem.

## The bound for `verified`

This is an argument, and not a theorem. Assume that no host beats the curve, and that the middle town has no dissent. A town has h honest witnesses who form a cohort. A stray among them counts a third.

1. **Newcomers have no voice.** Without seated escorts they get no vote, however many they are.
2. **Founders without escorts** are refused once h ≥ 0.6 + 0.1 √m, which is five for 1,350. That fails if other towns prove the liars, or find the honest later than them.
3. **Movers without escorts** face the same h, with a charge of 1.95. Those who show a shift are charged for it too, even where h is 0, unless they pass for a fault.
4. **Movers with escorts** are doubted once 0.6 + 0.1 √m honest witnesses each find a quarter of their group newly slow. One that has shifted is then refused. One that has not needs other towns' proof.
5. **Newcomers with escorts** are doubted once twice as many find over 42% of the town's newcomers slow. One that two thirds of the town's steady witnesses find slow is always refused.
6. **An outage opens no town to arrivals**, once it is beyond the network's rate by three standard deviations. The same holds for perfect movers only while the missing are at most a quarter of the town.
7. **Refusal.** As many colluders on the spot get an unproven town refused. Nothing caps that overall.

`tests/audit/attacks_test.cc` has a case for most of these.

## Results

**It misses its aim.** It verifies two points more of the honest than version 2 in kind worlds, and accepts 0.6 more of the false claims. So it does not yet beat version 2 on both numbers.

Seeds 3200000 to 3200039 were played once, by `driftway-lab report --rules 3 --first-seed 3200000 --seeds 40`, with the anchors' routes. They are no longer unseen. The bound on a relay's own picks was added afterwards.
Version 2 played the 14 usual families in kind worlds on the same seeds. Its figures in brackets are from other seeds.

| | Version 2 | Version 3 | Aim | Met |
|---|---|---|---|---|
| The 14 usual families | 94.2 / 3.7 | 96.1 / 4.3 | 95.9 / 3.0 | The first number |
| Of those cases, safe | 83 | 77 | 84 | No |
| Of those cases, holding the promise | 48 | 62 | | |
| `spread` | 94.2 / 0.3 | 95.9 / 0.9 | 95.5 / 0.5 | The first number |
| `flood` | 94.6 / 0.1 | 96.9 / 3.1 | The same | The first number |
| `bait` | 95.9 / 0.5 | 96.3 / 2.2 | The same | The first number |
| `late` | 96.0 / 0.0 | 97.2 / 0.1 | 95.5 / 2 | Yes |
| `late-movers` | 93.1 / 1.1 | 94.8 / 3.4 | The same | No |
| `late-escorted` | 96.1 / 4.8 | 95.9 / 0.6 | The same | Yes |
| `late-denial` | 95.5 / 0.0 | 95.4 / 0.1 | The same | The second number |
| `siege` | | 94.7 / 4.7 | The same | No |
| `blackout` | | 89.6 / 6.1 | The same | No |
| `sleepers` | | 96.3 / 1.2 | The same | Yes |
| `trickle` | | 97.0 / 3.4 | The same | The first number |
| `waiting` | | 96.8 / 0.2 | The same | Yes |
| `stay-behind` | | 96.3 / 2.6 | The same | The first number |
| Wild worlds, the usual families | (84.3 / 4.3) | 90.4 / 4.2 | 91 / 3 | No |
| Wild worlds with no attacker, nine epochs | (84.6) | 90.6 | 91.5 | No |
| Anchors as founders, of 539 | (447) | 519 | 505 | Yes |
| The honest who are `rejected`, at worst | 5.3 | 0.01 | 0.1 | Yes |
| The honest who lose their verdict in a calm hour | 0.43 | 0.35, and 1.5 in wild worlds | 0.3 | No |
| Proven: of the honest, and of false claims at worst | | 1.2; 0.27 | 0.2 at worst | No |
| Lines; constants | 4,047; 59 | 2,255, and about 960 shared with version 2; 45, and small factors inline | 2,800; 45 | No |
| `judge` on 9,000 relays, on one busy core, three runs | 0.40 to 0.58 s | 0.61 to 0.89 s | No slower | No |

Three cases of `blackout` verify nobody in their worst epoch. In tuning, such cases were those where nearly all the honest go dark, which is an incomplete epoch. The other 37 verify 96.9.
`escorted` accepts 20.6 and `empty` 18.8, which is two thirds of the mean. Single cases make much of the rest: one `flood` at 95%, one `siege` at 94% and one `late-movers` at 59%. They were not looked into.
The tuning seeds flattered it, with about 96.1 / 3.5 in kind worlds.

The second generator, which is kept for judging, was played once, on seed 1. As means of worst epochs, version 3 verified 78.5% and accepted 11.1%,
where version 2 verified 80.4% and accepted 24.0%. It rejected at most 0.01% of the honest, for 8.9%. Neither kept the promise in any of the 34 cases.

## What each part gains

These were measured on tuning seeds while the rule changed, on 110 to 400 cases, so differences under about 0.5 in acceptance are noise. They were not repeated on the final rule.
The first rows are first epochs of nine families, with no objection.

| Without | Kind | Wild |
|---|---|---|
| Nothing | 96.6 / 3.8 | 92.9 / 3.5 |
| The alarm | 97.1 / 6.6 | 93.6 / 6.5 |
| The charge for being a crowd | 96.8 / 4.3 | 93.3 / 3.9 |
| A faint voice for strays | 96.0 / 4.1 | 92.7 / 3.2 |
| The middle town's rate | 96.3 / 3.8 | 92.6 / 3.7 |
| Slack for slow lines | 95.9 / 3.4 | 91.8 / 3.2 |
| Times that are too fast | 96.7 / 4.0 | 93.0 / 3.6 |
| The floor under a deep rift's blame | 96.7 / 4.0 | 93.1 / 3.7 |
| The second hearing of other towns | 96.6 / 3.8 | 92.8 / 3.6 |

| Without, in `calm` and `escorted` | Kind | Wild |
|---|---|---|
| Nothing | 97.7 / 6.0 | 93.5 / 6.1 |
| Who is later, in an objection | 97.8 / 12.8 | 93.6 / 11.1 |
| The town's size | 97.8 / 8.9 | 93.6 / 11.8 |
| The accused's proof | 97.1 / 5.9 | 92.3 / 5.7 |

| Part | Cases | With | Without |
|---|---|---|---|
| A fault is judged without the quickest tenth of a relay's pairs abroad | Wild first epochs | 93.2 / 3.9 | 92.2 / 3.4 |
| Missing witnesses count against steady relays | Running, kind | 97.3 / 1.2 | 97.3 / 2.0 |
| News adds to a dissent's blame | The same | 97.3 / 1.2 | 97.3 / 1.6 |
| The jury's veto, a little stricter than it is now | `calm` and `escorted`, wild | 90.6 / 7.3 | 91.2 / 7.5 |

The jury's veto does not pay in those families. It is there for real machines that ring a central town, and it only narrows that attack. The ration of slack gained nothing measurable but in one case, where it was meant to stop 192 strays.

**How the questions were found.** Each cohort of 864 first epochs was described by about 40 measures, and small models were fitted to tell liars from the honest. In a dispute, the number of dissenters hardly mattered.
What did was which party other towns find later, pooled over its cohort, and whether the dissenters are strays. The rule asks those questions with round numbers, and holds no fitted weights.
Boosted trees on all measures accepted 3.1 where they lost 1.5 points of the honest, and a linear model 9. The trees may only have learned the lab's towns, but that gap is the best lead that is left.

## What failed

The code is in [rule-3/](rule-3/).

- **Objection at a flat 15 to 45 ms** cost 4.5 points in wild worlds, most of it in Warsaw, whose anchors route badly with each other.
- **A ceiling on refusal** gained 0.05 and 0.25 verified, admitted 0.1 and 0.5 more, and can be filled with decoys. It is gone.
- **A charge for ignored probes** caught 1.0 more of the careless for 0.4 verified, nothing of the careful, and let colluders refuse a town by silence.
- **An alarm for many disputes**, a charge for outnumbering one's neighbours, clearing a relay that objectors found quick, and letting a disputed side answer alone each gained under 0.1.
- **Lateness toward the whole world**, and not the region, accepted 2.4 to 3.0 more. **Muting odd cohorts as jurors** accepted 0.3 to 1.5 more.
- **Objection by a few pairs that are news** tripled the honest who lose their verdict in a calm hour.
- **Hearing towns 300 km away about newcomers** verified 89% at a launch where half have a history. Hearing only the town gives 95.
- **Presuming lateness where nobody is near** refused large remote towns with no attacker. It now applies only under an alarm.
- **Excusing old quarrels during a neighbour's fault** was a wrong guess at why wild worlds sag after the first epoch: 91.5 against 91.7. Single strays with news were a part of it.
- A first analysis showed a huge gain, because it counted the votes of believed liars for each other as if they were outsiders'.

## What still wins

Another model attacked the rule, and [rough-worlds.md](rough-worlds.md) has the settings. These are means and worst cases of four to eight seeds, just before the last change.

| Attack | Accepted | Why |
|---|---|---|
| Founders with escorts, or in empty towns | 20, and 95 | A past adds nothing to a first epoch. The launch by history is the answer: it gives 92.3 / 1.8. |
| `ringed-hub`: real machines in many small sites around a central town | 53, and 92 | The rings are stacked, and the jury's veto allows for a feigned line. Version 2 falls too. |
| `aside`, `outlying`: a claim just too far from the honest town for it to object | 58 and 24, and 97 | Any radius can be stepped over. |
| `feint`, `late-empty`: movers who pass for a fault, or leave no honest witness behind | 24 and 20, and 97 | Nobody is left to refute them. |
| `sprinkled`: a few liars among many escorts | 18, and 36 | They are under the usual rate of slow pairs. |
| `shedding`: padding toward each new partner, and then moving | 17, and 64 | The panel's past is gone after a day. What is left is mostly in empty towns. |
| `anycast`, `quick`, `poison` | 10 to 17, and 69 | Several hosts, or one at the curve, from just over 1,000 km |
| `long-siege`, `long-learners` | 7 to 11, and 37 | Not looked into |
| `shunning`, `storm` | They verify only 90 | Slander of unproven towns has no ceiling. |

Liars who are accepted in a first epoch stay so, since the honest who were refused then have no seats, and cannot dissent.
With ordinary hosts, the best-placed colluders got 0.5% of their liars proven, which is inside the theorem. With several lucky hosts it was 1.4%.

**What to try next,** on new seeds. Trade a little of the honest for safety: a ceiling on what lag and proof can excuse would stop single floods from passing whole. Let a witness without a seat dissent when it is punctual.
Find why large honest towns fall for an hour in wild worlds, which verify 95 in a first epoch and 91 at worst. Raise `kProofOdds` to 500 if the tier's worst case matters more than its size.
