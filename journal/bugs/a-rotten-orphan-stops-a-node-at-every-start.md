# One rotten bit in an old orphan stops a node at every start

Status: fixed

- **Found by** a model that tried the fix of [old-orphans-stay-skipped](old-orphans-stay-skipped.md) on real nodes. No release had it.
- **Cause.** `OrphanSearch` reads every orphan's certificates in each epoch, and let a damaged one end the node.
- **Fix.** What it cannot read counts as lacking, so it is fetched again.
- **Tests.** `ItsOrphanIsFetchedAgainWhereItHasRotted` in `tests/lab_sim/restart_test.cc`.
