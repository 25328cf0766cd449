# A `--recover` that fails advises a plain start

Status: fixed

- **Found by** a model that tested the operator's tools, on real nodes. A restored backup filled the disk, and `--recover` said to free some space and start again. The plain start voted.
- **Cause.** The store's messages did not know that the quarantine had yet to be recorded.
- **Fix.** A folder that was restored from files [no longer starts plainly](restored-snapshot-goes-unnoticed.md) until the quarantine is on disk. For a snapshot of the whole disk, every failure of `--recover` says that the next start needs it too.
- **Test.** `DataFolder.ARecoveryThatFailsSaysThatItIsStillOwed`, and the script that found it.
