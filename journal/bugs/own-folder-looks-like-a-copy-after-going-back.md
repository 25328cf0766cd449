# After a spell on 0.2.0, a node's own folder can need `--moved`

Status: limit

- **Found by** models that tested the core and the operator's tools. Both cases repeat on real nodes: 0.2.0 recovers a backup, or `sqlite3` opens the store and 0.2.0 is later killed. The next upgrade stops, and calls the folder a copy.
- **Cause.** 0.2.0 renews no stamp. The first folder is a copy, and in the second the write-ahead log is another file and not empty, just as after [a restore](backup-before-going-back-votes-again.md).
- **Why it stays.** To accept them would be to accept that restore, which can fork an epoch. The node stops before it acts, and `--moved` mends it. The changelog's upgrade steps name both cases.
