# After a spell on 0.2.0, a node's own folder can need `--moved`

Status: fixed

- **Found by** models that tested the core and the operator's tools. Both cases repeat on real nodes: 0.2.0 recovers a backup, or `sqlite3` opens the store and 0.2.0 is later killed. The next upgrade stops, and calls the folder a copy.
- **Cause.** 0.2.0 renews no stamp. The first folder is a copy, and in the second the write-ahead log is another file and not empty, just as after [a restore](backup-before-going-back-votes-again.md).
- **Fix.** Such a folder [now starts](remount-makes-own-folder-a-copy.md), and 0.2.0 [is shut out](backup-before-going-back-votes-again.md).
