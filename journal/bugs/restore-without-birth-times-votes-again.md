# A restore can go unnoticed on a file system without birth times

Status: fixed

- **Found by** a model that read [the stamp's](restored-snapshot-goes-unnoticed.md) code.
- **Cause.** Only the inode then told the stamp from its copy, and a new file often gets the inode of one that was just deleted.
- **Fix.** The stamp's name also identifies a file beside it that is never renamed or written. Where there is no birth time, it holds the time of that file's last change, which no copy can set.
- **Cost.** On such a file system, new owners or permissions for the files in `stamp/` need `--moved` once.
- **Test.** `StoreTest.ARestoreIsNoticedWithoutBirthTimes`, which replaces `statx`. No such file system was mounted.
