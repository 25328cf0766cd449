# Damage in the write-ahead log rolled a node back unnoticed

Status: fixed

**Known from** the project's own records.

**How it showed.** With 12 bytes of `log.sqlite-wal` overwritten after a kill, the node started and ran without the list that it had signed.

**Cause.** SQLite takes a frame with a wrong checksum for the end of the log, which is right after a torn write. Nothing
outside the log said how far it had been synced.

**Fix.** Each commit counts itself in the store. The count is then synced to `log.sqlite-synced`, before the commit is acted on. A store
that is behind that mark is damaged: the node stops, `doctor` says so, `--recover` sets it aside, and `relaunch` lets it speak for no
seat. A crash can only leave the mark behind, and the mark has two pages in case one is torn. An older store gets both at its first start.

One sync cannot do it: damage to the last commit and a commit that was cut short leave the same bytes.

**Cost.** A second sync for every commit, which a vote waits for. A copy of a folder needs the new file too.

**What is left.** A rollback of the whole folder, such as a restored snapshot, takes the mark along. Its bytes are those of a
node that was only switched off, so it needs `--recover`, as before.

**Tests.** `faults.store.damage_in_the_write_ahead_log_stops_the_node_and_a_crash_does_not`. In `tests/store`,
`DamageToAnyFrameOfTheLogIsNoticedAndNeverARollback` and `APowerCutAtAnySyncIsNoDamageEvenIfItTearsTheMark`.
