# Sound folders pass for copies, and over f of them pause the log

Status: open

- **Known** from the project's own records: a [remount that renumbers inodes](remount-makes-own-folder-a-copy.md), or `chown -R` on a file system without birth times. `--moved` ends the pause.
- **Why no mend was built.** After either, the folder has the same bytes, with other inodes or times of change. So has a backup that was restored in place, and that one must not vote. An inode's generation number could tell the `chown` apart on some file systems. That was not tried.
- **Test.** `LostTickets.OfSoundFoldersThatPassForCopiesStopNothing`.
