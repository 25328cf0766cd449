# A backup that the last release made is not known for a copy

Status: open
Known issue: A seat may vote twice, which counts against f | The whole folder is replaced by a backup from before the upgrade, and started without `--recover` | StoreTest.ABackupFromBeforeTheUpgradeIsNoticed

- **Found by** a model that tried to break [the stamp](restored-snapshot-goes-unnoticed.md), on real nodes.
- **Cause.** Such a backup has no stamp, so it is just what a node finds at its first start after the upgrade, which must vote. A backup that is written over the folder is noticed, since the mark stays.
- **Considered, and not built.** A second stamp beside the keys: the packaged node may not write there. A quarantine at the upgrade: many members upgrading in one hour would pause the log.
- **Test.** `StoreTest.ABackupFromBeforeTheUpgradeIsNoticed`, an expected failure.
