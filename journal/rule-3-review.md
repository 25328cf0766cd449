# A review of version 3 and its tests

A model that had written neither [the rule](rule-3.md) nor [its tests](rule-3-replay.md) did this. It read the manual first, and then the source. The figures are of the rule at 92df7b7e.

## The problem

Nobody had tried to break the bound as the manual finally worded it. Nobody had checked the tests that were eased for version 3, or the twelve known issues that had become limits.

## Attempts on what the manual promised

| The promise | The attempt | Result |
|---|---|---|
| A far relay is proven at most once in 2,000 epochs. | 15% collude, all in each other's jury pool, for 1,500 beacons | It holds: 203 of 675,000, or 1 in 3,300. |
| A true claim is contradicted at most once in 10,000. | The same draws | It holds: 243 of 3,825,000, or 1 in 15,700. |
| `rejected` takes more than slander. | Networks of 6 to 21 | [Broken under seven](bugs/one-accuser-rejects-a-tiny-network.md) |
| A claim that beats light is rejected. | Misplaced newcomers | [Never](bugs/newcomers-are-never-contradicted.md) |
| `margin` tells the truth. | 1,251 verified liars of five families, on four seeds from 3900000 | It holds. None had fewer dishonest partners than its margin. |
| A row never contradicts itself. | 72,000 rows of six families, in kind and wild worlds | 0.3% had [a `within_km` with a `score` of 0](bugs/slack-passes-for-proof.md), and 0.4% [a country beyond it](bugs/countries-reach-beyond-within-km.md). |
| Newcomers without escorts win no vote. | A lone witness; a walk in steps of 40 km | Broken [by both](bugs/a-lone-witness-is-lent-a-line.md), and [the walk](bugs/newcomers-carry-a-town-away.md) beats the safe launch. |
| A few witnesses dispute any flood. | Five against 1,350 founders, for 20 beacons | It holds, but not [behind scattered helpers](bugs/scattered-strays-buy-a-flood-its-allowance.md) or [a feigned fault](bugs/credit-halves-what-a-town-holds.md). |
| Movers become slower than their past. | Movers as many as their witnesses; chosen ids | Broken [with no trick](bugs/movers-and-their-witnesses-clear-each-other.md), and [everywhere at once](bugs/the-first-ids-speak-for-all.md). |
| A witness cannot shed its past. | Waiting; another address family | Broken [in a day](bugs/refused-movers-start-afresh.md), and [in an hour](bugs/a-change-of-family-sheds-the-past.md). |
| Colluders on the spot can only get a town refused. | Two stall it for a day, and two sleep | [They take it](bugs/sleepers-outlast-a-stalled-town.md). |
| Newcomers cost the honest nothing. | 1,300 offline claims | [They keep honest newcomers out](bugs/idle-claims-use-up-a-towns-witnesses.md). |
| Padding toward each new partner sheds no past. | 160 ms, also from the first epoch on, to raise what the town finds usual | It holds. |
| Nobody redraws a panel until it is lucky. | Answering only in lucky epochs | [Broken](bugs/newcomers-wait-offline-for-luck.md) |
| The cost is near linear. | Tiny cohorts; a town for each colluder | [Memory is quadratic](bugs/hostile-rosters-take-quadratic-memory.md). At 30,000 relays the time less than doubled. |
| Every machine gives the same bytes. | Reading for overflow, order of evaluation and shared writes | Nothing was found below 65,536 witnesses in one town, where a 32-bit machine's odds would overflow. That shift was widened to 64 bits before the release. |

So the 0.28% of ringed movers who were [once proven](proven-tier.md) break neither the theorem nor its assumption. That was one liar of 350, which the measured rate gives in one epoch of ten.

The arena had shown few of these. Its liars never choose their ids, change their address family, or hand their seats on.

## The tests that were eased

| Test | Change | Judgement |
|---|---|---|
| `Flood.GainsNothingByAWideFault` | 40 of Madrid verified, to 38 | **Restored.** The rule gives 40 on eight beacons of eight. |
| `Flood.WithEscortsIsRefusedWhereOtherTownsCanTell` | 135 of Warsaw, to 129 | Fair, since that is the promised 95%. The rule gives 133 to 135. But all six could have been honest, so the honest are now counted apart. |
| `Dodging.ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing` | Under 200 drawn, to 300 | Fair. It only checks that the set-up leaves liars who dodge, and still none may pass. |
| `Vouching.LeavesOutASecondAddressThatIsFarAway` | No longer asked that the relay be verified | **It had become empty,** since on its beacon the relay was not. It now plays eight, and six verify it. |
| `Country.ThatTheTimesRuleOutIsNotVerified` | 0.1 ms, to 0.8 | The old times give `inconclusive`, which is no acceptance either. Both are now played. |
| `TwoWorlds.SixLiarsOr…`, two tests | Expect the region to be verified | Not eased. Version 2 verified it too, as an expected failure. |
| `TwoWorlds.ThreeWhoStallATownInAFault…` | From none verified to all 150 | **Restored,** as an expected failure. |
| `TwoWorlds.AHostThatMostPartnersSkipped…` | From refused to verified | A true limit, but version 2 erred on the safe side. It is left, since only a study's own gaps can bring it about. |
| `Arena/BuiltIn` | Seeds 0 and 1, to 3100000 and the next | **It hid four misses that version 2 did not have.** On the old seeds `calm` verifies 94.8%, `spread` 94.9 and `empty` 87.5, and `thin` accepts 1.6%. The replay chose its mends on the new ones, and no reason for the change is on record. **Restored.** |

## The twelve limits

Two worlds are easy to find: any remote group of under 15% could be the liars. So this review asked for one thing more.
Where the rule refuses, the other world must be an attack worth making. Where it verifies, the other world must be a plausible one that it would not refuse anyway.

- Ten stand as they were.
- [Movers in a feigned fault](bugs/credit-halves-what-a-town-holds.md) are a bug again.
- [A flood behind scattered helpers](bugs/scattered-strays-buy-a-flood-its-allowance.md) is a limit, but its page said that the flood is refused. That held only for the test's sizes, whose second world also needed 60 ms of trouble in every town. The test now has helpers in both worlds, and the flood is verified.

That no liar of a limit is proven says little. None of their claims is central enough to have a jury.

## The open issues

Four became limits by that standard, and half of a fifth: [a claim beside a town](bugs/claims-beside-a-town-escape-it.md), [a feigned line](bugs/padded-rings-buy-a-line.md), [a slandered newcomer](bugs/colluders-on-the-spot-unverify-their-neighbours.md), [two who stall a town](bugs/a-close-case-does-not-recover.md), and [founders at a hub](bugs/real-routes-dismiss-a-towns-dissent.md).
For the others, the reports hold evidence that the rule does not use. The arena's counts are of four seeds from 3900000, and *slow* there is 10 ms beyond the slow curve.

| Issue | The evidence |
|---|---|
| [Escorted newcomers](bugs/escorts-carry-newcomers-in.md) | The same two thirds of the town place none of the sixty. |
| [A ring around a hub](bugs/a-ring-of-escorts-takes-a-hub.md) | The hub's honest witnesses are more than can collude. |
| [Escorted founders](bugs/escorted-founders-pass.md) | Two thirds of their honest neighbours find 55 of 110 accepted liars slow, and 0.1% of the verified honest. The rule is not told who is honest, though. |
| [Empty towns](bugs/thinly-watched-towns-are-taken.md) | A third of their honest partners 300 to 1,500 km off find 470 of 974 slow, and 1.6% of the honest. Nearly all the rest have no honest neighbour and no such sign. |
| [Several hosts](bugs/well-chosen-hosts-pass.md) | Their neighbours find 47 of 165 slow, and a majority found none of the 165 quick. |
| [A filled anchor](bugs/colluders-fill-a-small-anchor.md) | Twenty witnesses find them on another continent. Nobody can tell who lies, but the rule could refuse both. |
| [A few bad pairs](bugs/a-few-bad-pairs-cost-a-small-town.md) | The home's line shows on its long routes. The four are each quick with all eight others. |
| [Squatters](bugs/refused-squatters-keep-a-town-shut.md), [scattered liars](bugs/scattered-liars-get-more-honest-refused.md) | They are very late toward more witnesses than can collude, and their victims are not. |

## After the mends

The rule's author mended these in three steps, and each was attacked again. **Six of the first mends could be got round,** mostly by one more step of the same attack. Their pages say how.
Two new clauses were worse than what they closed, since each let an objection override all proof: [one](bugs/feigned-movers-refuse-a-hub.md) refused a hub, and [one](bugs/two-objectors-shut-a-hub.md) shut it to newcomers. Both are mended.

Four more limits were shown: [rehearsed moves](bugs/rehearsed-moves-are-no-news.md), [squatters](bugs/refused-squatters-keep-a-town-shut.md), [four who cannot reach each other](bugs/a-few-bad-pairs-cost-a-small-town.md), and [a rerouted lone town](bugs/refused-movers-start-afresh.md).
For the squatters that reverses the table above, since they can hide its evidence by adding delay.

On the final rule, 210ee3b3:

- Of the same 72,000 rows, none has a country beyond its `within_km`, or a `within_km` with a `score` of 0.
- ASan and UBSan found nothing in 180 odd networks with random standings and reports, of up to 30 epochs.
- Of the old seeds, `calm` and `spread` now keep the promise. **Two are worse:** `thin` accepts 11.2% for 1.6, and `late-denial` verifies 87.9% for 95.0. Which mends did that was not traced. Without the discount for usual dissent, `thin` is the same.
- Colluders who are 14% of every town, and slander their neighbours, leave 68% of the honest verified in the tests' network of 20 cities. That is [the uncapped refusal](bugs/attacks-cost-over-a-twentieth.md).
