# A backup is not noticed if only release 0.2.0 has run since

Status: fixed

- **Found by** a model that tested the operator's tools. It forked an epoch, on a node with 4 of 8 seats.
- **Cause.** 0.2.0 neither counts commits nor renames the stamp. So the backup's stamp has the live one's name, and is written into that file or skipped.
- **Fix.** There is no going back to 0.2.0 any more. The first commit adds a trigger that refuses every insert. 0.2.0 runs triggers, and later releases turn them off.
  A store that lacks the trigger may have been used by 0.2.0 already. That release votes only under version 1 of the rules, so such a store is [in doubt](remount-makes-own-folder-a-copy.md) if its open epoch is of version 1. So is any store without a stamp.
- **Deleted with it.** The marks in `stamped/` beside the keys, the stamp's link and its record of the write-ahead log, the epoch in the commit mark, and the nonce that held 0.2.0's keys back. The last is still read.
- **Not chosen.** Raising the store's format, which also shuts out 0.3.0. If a release were withdrawn, every node would then need `--recover` at once, and the log would pause.
- **Tried before.** Naming ever more files in the stamp, which `rsync --inplace` still passed. A hot `log.sqlite-journal` for 0.2.0 to delete, which broke its `--recover`.
- **Tests.** `StoreTest.TakesNoValueFromAProgramThatCountsNoCommits`, `StoreOfRelease3.*` and `faults.released.a_store_without_a_stamp_starts_and_does_not_vote_unasked`.
