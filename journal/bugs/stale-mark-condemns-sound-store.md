# A store that the earlier release made anew is taken for a rollback

Status: fixed

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** An operator upgraded, went back, used `--recover` there on a damaged store, and upgraded again. The node
stopped and asked for `--recover`.

**Cause.** The earlier release leaves `log.sqlite-synced` beside the store that it makes. A backup from before the upgrade,
restored over the folder, looks just so, and that one has lost votes.

**Fix.** The mark also names the newest epoch that the store had opened. A store without a count is taken if it is in quarantine
or past that epoch, since it can then repeat no vote that the mark covers. A store that `--recover` made is always one or the other.

**Cost.** None.

**Tests.** `StoreTest.AStoreThatAnEarlierReleaseMadeAnewOpensAsMovedUnlessItCanVoteAgain`. Such a store is kept, but [needs `--moved`](backup-over-a-fresh-store-votes-again.md) once.
