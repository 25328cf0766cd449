# An even split of the network leaves under half verified

Status: open
Known issue: Under half of the relays are verified | Probes split the network, or every town, evenly | Split.OfTheWholeNetworkIntoHalvesLeavesOverHalfVerified

- **Known from the project's own records.** The ceiling's test was narrowed when its input, an even split, left 475 of 1,000 verified where it asked for 520.
- **Cause.** One half is taken as cut off, and is `offline`. The other is judged as usual, and loses a few.
- **Tried.** The input is back as a test. It now checks that no more than the ceiling are refused, and keeps the 520 as an expected failure. Hearing both halves is what let floods in. `Ceiling.IsUsedUpByStrays` is new.
- **Tests.** `Ceiling.BoundsRefusalWhenTheWholeNetworkSplitsEvenly`.

## Under version 3

The above is about version 2, whose tests are gone.
It is worse. Neither half is taken as cut off, so each dissents from the other, and nobody is verified. The tests are `Split.OfTheWholeNetworkIntoHalvesLeavesOverHalfVerified`, `Split.OfEveryTownIntoHalvesLeavesOverHalfVerified`.

## Under version 4

If so few cohorts are undisputed that all of those could collude, the rule starts by hearing every cohort. That mends the split of every town. The split of the whole network still fails.
