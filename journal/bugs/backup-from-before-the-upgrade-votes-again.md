# A backup that the last release made is not known for a copy

Status: fixed

- **Found by** a model that tried to break [the stamp](restored-snapshot-goes-unnoticed.md), on real nodes. It forked an epoch.
- **Cause.** Such a backup has no stamp, so it is just what a node finds at its first start after the upgrade, which must vote.
- **Fix.** Once its store has a stamp, a node leaves a mark for each key in `stamped/`, beside the key's file. With a mark there, a store without a stamp is a copy. The packaged service may write in that one subfolder.
- **Not chosen.** A quarantine at the upgrade: many members upgrading in one hour would pause the log. The store's birth time: it would also refuse a folder that was moved, as the last release allows, and then upgraded.
- **Cost.** If the last release makes a store anew, after going back to it, the next upgrade needs `--moved`.
- **What is left** is [a rollback that takes the marks with it](cloned-node-votes-until-noticed.md). A node that cannot write them warns.
- **Tests.** `faults.released.a_backup_from_before_the_upgrade_does_not_run_unasked`, on a store that the last release wrote, and `StoreTest.ABackupFromBeforeTheUpgradeIsNoticed`. The first script now holds. The service's new line was not run under systemd.
- **Since replaced,** with its tests: 0.2.0 [is shut out](backup-before-going-back-votes-again.md), and a store without a stamp is in doubt.
