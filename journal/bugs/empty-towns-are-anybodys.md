# Liars with standing are verified in towns with no honest witness

Status: open
Known issue: Far liars are verified | Founders, or relays that moved away, claim a town with no honest witness | TwoWorlds.FoundersOfAnUnwatchedTown

- **Known from the project's own records.** It is most of what `empty`, `mixed` and `small` accept, and what puts `spread` near 1%.
- **Cause.** Nobody is near enough to dissent, and a good host is not late.
- **Tried.** A charge for towns that could have been proven took `empty` from 14% to 6, but gained nothing on other workloads, and two lying towns evade it. Refusing all that is unproven costs 11 points with no attacker. For a remote town no rule can tell, as the test shows. That is not shown for towns in well-watched regions.
- **Tests.** `TwoWorlds.FoundersOfAnUnwatchedTown`, and the arena's cases.
