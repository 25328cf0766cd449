# Damage in the write-ahead log rolled a node back unnoticed

Status: fixed

**Known from** the project's own records.

**How it showed.** With 12 bytes of `log.sqlite-wal` overwritten after a kill, the node started and ran without the list that it had signed.

**Cause.** SQLite takes a frame with a wrong checksum for the end of the log, which is right after a torn write. Nothing
outside the log said how far it had been synced.

**Fix.** Each commit counts itself in the store. The count is then synced to `log.sqlite-synced`, before the commit is acted on. A store
that is behind that mark is damaged: the node stops, `doctor` says so, `--recover` begins a quarantine, and `relaunch` lets it speak for no
seat. A crash can only leave the mark behind, and the mark has two pages in case one is torn. An older store gets both at its first start.

One sync cannot do it: damage to the last commit and a commit that was cut short leave the same bytes.

**Cost.** A second sync for every commit, which a vote waits for. A copy of a folder needs the new file too.

[A rollback of the whole folder](restored-snapshot-goes-unnoticed.md) takes the mark along, and has a fix of its own.

**No false alarm** came in about 1,000 power cuts, kills and stops of four nodes on ext4 in loop devices, at random moments. Three of the
33 runs ended early: two because the harness could not unmount a disk, and one probably so, whose error was not kept.

**Tests.** `faults.store.damage_in_the_write_ahead_log_stops_the_node_and_a_crash_does_not`. In `tests/store`,
`DamageToAnyFrameOfTheLogIsNoticedAndNeverARollback` and `APowerCutAtAnySyncIsNoDamageEvenIfItTearsTheMark`.
