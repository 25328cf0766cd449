# Liars with standing are verified in towns with no honest witness

Status: open as part of [another](version-5-lets-founders-take-a-town.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** It is most of what `empty`, `mixed` and `small` accept, and what puts `spread` near 1%.
- **Cause.** Nobody is near enough to dissent, and a good host is not late.
- **Tried.** A charge for towns that could have been proven took `empty` from 14% to 6, but gained nothing on other workloads, and two lying towns evade it. Refusing all that is unproven costs 11 points with no attacker. For a remote town no rule can tell, as the test shows. That is not shown for towns in well-watched regions.
- **Tests.** `TwoWorlds.FoundersOfAnUnwatchedTown`, and the arena's cases.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.FoundersOfAnUnwatchedTown` gives two worlds with the same reports, and no liar of either is proven. They are verified. So are movers who keep all their times, in `TwoWorlds.RelaysThatStayInAnUnwatchedTownOrMoveAway`.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
