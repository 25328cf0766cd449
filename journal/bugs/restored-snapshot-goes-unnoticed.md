# A node does not notice that its whole folder was restored or copied

Status: fixed

**Known from** the project's own records.

**How it showed.** A restored backup, or a copy beside the running original, started without a flag. Its seats could vote twice
until the node met its own signature.

**Cause.** The folder holds the same bytes as that of a node that was only switched off.

**Fix.** The folder has a stamp: an empty file whose name holds its own inode and birth time, and the count of commits. No copy
keeps those, and a backup that is written over the folder in place brings its stamp as a new file. A node with relays then stops,
and asks for `--recover` or `--moved`. A follower goes on.

**Not chosen.** A quarantine by itself: if most members moved in one hour, only a relaunch would end the pause, and a stray copy's
nonce would put the original into quarantine. The time of a file's last change: `chown -R` and relabelling move it. The machine's id
and the device's number: a reboot or a new container image can change them.

**Cost.** A move needs `--moved` once. Each commit renames a file, without a sync. A file system that keeps no inodes across a mount
looks like a copy each time. One [without birth times](restore-without-birth-times-votes-again.md) does after a `chown -R`.

**Since changed.** A node on such a folder [now starts, and abstains](remount-makes-own-folder-a-copy.md).

**What is left** is [a snapshot of the whole disk](cloned-node-votes-until-noticed.md).

**Tests.** `StoreTest.ARollbackOfTheWholeFolderIsNoticed` restores in five ways. `DataFolder.ACopyStartsButVotesOnlyOnItsOperatorsWord`, and
`faults.store.a_restored_backup_does_not_vote_and_everybody_can_move_at_once`, which fails on the last release.
