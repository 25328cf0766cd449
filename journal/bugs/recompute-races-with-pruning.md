# `recompute` failed on a running node that dropped an epoch meanwhile

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** 12 of 1,242 calls said that a sound store lacked a block that nobody had asked for.
- **Cause.** It starts from the oldest epoch that is held, which is the next to be dropped.
- **Fix.** If the epoch that it has reached is gone, it goes on from the oldest that is left. That serves `--node` too, which one snapshot of the store would not.
- **What that missed.** The epoch that was asked about could be dropped too, while earlier ones were checked: 2 of 706 calls, with `recent_epochs = 2` on a busy machine. It is now read into memory first. A snapshot held for the whole check would keep the node's write-ahead log growing.
  And with `--node`, an epoch passed for kept while the node's cache still served its openings. All of its files are now asked for.
- **Tests.** `RecomputeTest.GoesOn*`. `operator.old_epochs_test` holds `recompute` up until the node has dropped its epoch.
