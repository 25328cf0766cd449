# A later backup's files passed for the original beside the stamp of a store recovered from an earlier one

Status: fixed

- **Found by** a model that tested the core, on real nodes. It ran `--recover --prepare-only` on one backup, copied a later one's files over it, and forked an epoch.
- **Cause.** A stamp vouches for any store with its id and at least its count of commits. The id was [drawn only as a store was made](backup-over-a-fresh-store-votes-again.md), so all its backups shared it.
- **Fix.** The commit of `--recover` or `--moved` draws a new one.
- **Cost.** A recovery that crashes between that commit and its stamp must be run again.
- **Test.** `StoreTest.TheStampOfARecoveredOrMovedStoreDoesNotVouchForALaterBackup`, and the script that found it.
