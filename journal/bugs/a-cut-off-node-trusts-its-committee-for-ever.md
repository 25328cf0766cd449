# A node that runs on while cut off trusts a committee of any age

Status: fixed

- **Known** from [an earlier fix](new-node-trusts-an-old-genesis.md), which checked the age only at a start.
- **Fix.** A running node makes the same check while its peers do not bear its epoch out, and exits with the same message. The age grows by the steady clock, so a step of the wall clock stops no node.
- **Cost.** A node that was cut off for 30 days needs a `checkpoint`, as one that was off does.
- **What remains.** `recompute` still goes by genesis, as assumption A says. Time in which the machine was suspended does not count.
- **Test.** `CatchingUp.ANodeThatRunsOnCutOffStopsTrustingItsCommitteeAfterThirtyDays`.
