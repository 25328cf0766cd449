# The switch to version 5 strands towns, and remote ones do not heal

Status: open

- **Found by a model.** With the Atlantic 60 ms slower in version 4's last epoch, half of America was never verified again. With every pair 25 ms slower, nobody was, on real nodes too.
- **Cause.** The switch takes the anchor of each witness that missed that one epoch, and only an anchor gives another.
- **Mended in version 6** for a town that other towns place, and for all towns if over 15% of the roster are stranded: see `src/rule/stranded.h`. Its doubt becomes a debt, which heals. All three faults then end at over 95% verified. A network is still without those towns while it runs version 5.
- **What is left.** After the Atlantic's fault Miami and Athens stay lost, since no other town can place them. Version 5 keeps nothing that tells them from a town of movers whom version 4 refused, as `Switch.LeavesTheSameOfAWitnessWithOneSlowHourAsOfOneThatMoved` shows.
- **Tests.** `Switch.ANetworkThatASlowHourStrandedHeals` and `Switch.AStrandedTownHealsOnlyIfOtherTownsPlaceIt`. `Switch.AStrandedTownThatNoneCanPlaceHeals` is expected to fail.
