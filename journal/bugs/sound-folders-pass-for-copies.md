# Sound folders passed for copies, and over f of them paused the log

Status: fixed

- **Known** from the project's own records.
- **How it showed.** After a [remount that renumbers inodes](remount-makes-own-folder-a-copy.md), or `chown -R` on a file system without birth times.
- **Cause.** The stamp had to match in every inode and time.
- **Fix.** A note beside it has signs of which any one is enough: the files' birth times, or without those their times of change, or their inodes' generations. A copy can keep none of them. Times alone had been rejected because some file systems report the time of the last write for both. The stamp is now dated 1970, so those show.
- **Cost.** A few system calls a commit, and without birth times a second rename.
- **Left.** A file system that keeps none of these signs gives the node nothing by which to tell its folder from a restored one. A folder gets its note at its first start with this release.
- **Tests.** `RenumberedStore.*` and `StoreTest.NewPermissionsMakeNoCopyWithoutBirthTimes`, which replace `statx`. The program was also run on mergerfs and on ext4 with 128-byte inodes: the sound folder now passes on both, and a restored one does not.
