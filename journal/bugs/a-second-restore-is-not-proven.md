# A backup that was written over its folder a second time could vote on a false `--moved`

Status: fixed

- **Found by** a model that tested [the mend for the first time](an-interrupted-recovery-is-forgotten.md), on four real nodes.
- **How it showed.** The stamp counted 21 commits and the store 20, yet the store voted again in an epoch whose list it had forgotten.
- **Cause.** Only stamps with the backup's own store id counted as proof. Every move or recovery changes that id.
- **Fix.** Any stamp with more commits counts.
- **Cost.** A sound store that is moved into a folder with the stamp of a longer one abstains for an epoch or two.
- **Test.** `FolderHistories.ABackupIsKnownInItsFolderThoughTheStoreHasHadANewIdSince`.
