# `recompute` failed on a running node that dropped an epoch meanwhile

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** 12 of 1,242 calls said that a sound store lacked a block that nobody had asked for.
- **Cause.** It starts from the oldest epoch that is held, which is the next to be dropped.
- **Fix.** If the epoch that it has reached is gone, it goes on from the oldest that is left. That serves `--node` too, which one snapshot of the store would not.
- **Tests.** `RecomputeTest.GoesOnAtWhicheverReadTheNodeDropsItsOldestEpochs`.
