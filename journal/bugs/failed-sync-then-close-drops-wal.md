# After a failed sync, closing the store threw away the only good copy of a sealed block

Status: fixed

**Found by** a model that tested the node against how SQLite and Linux behave.

**How it showed.** A reader held a snapshot across a compaction, and a later sync of `log.sqlite` failed. The node stopped,
left an empty write-ahead log, and afterwards answered 500 for a block that it had sealed and served.

**Cause.** A checkpoint that a reader holds back copies pages without syncing them, and counts them as copied. The checkpoint
at close then copied only the rest, its sync succeeded because Linux reports an error once, and SQLite emptied the log. A reader
that stayed over the restart kept the same wrong count alive in shared memory.

**Fix.** A partial checkpoint is synced at once. A store whose write has failed makes no checkpoint at close. Each start rebuilds
the log's index, so that every page is copied again.

**Cost.** One more sync in a compaction that a reader holds back.

**Tests.** `FailedSyncTest` in `tests/store`, with the reader gone and with it staying. The script that found it passes.
