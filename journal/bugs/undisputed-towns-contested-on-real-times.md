# With no attacker, honest towns are refused on real routes

Status: fixed

- **Found by** a model that tested the verdict. Of 535 RIPE anchors as founders, version 1 verified 454. A second model found 449 under the first mends, with Johannesburg lost, and version 2 ends at 445. Calm worlds also lose towns whose providers peer badly.
- **Cause.** Badly routed towns look false, which lowers the bar for every town with no proof. Johannesburg's proof had come from a false line that was taken off a lone witness.
- **Tried.** No fallen bar for charges under 0.2 gained 1.8 points of `empty`, and accepted 2.8 more. Forgetting towns that have long been late would forget liars too. The false line cannot come back, since it [admitted far newcomers](lone-witness-line-admits-far-newcomers.md).
- **Tests.** `Limits.AnUndisputedTownBesideManyBadlyRoutedOnes`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. It verifies 519 of 539 anchors as founders, where version 2 verified 447. `BadRoutes.OfManyTownsDoNotCostARemoteOneThatNobodyDisputes` shows it.
