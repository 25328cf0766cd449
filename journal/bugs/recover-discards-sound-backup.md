# `--recover` set a sound backup aside

Status: fixed

**Found by** a model that tried to break the fixes to the store and to `relaunch`.

**How it showed.** A backup was restored beside a newer mark, or with none. `--recover` moved it to `damaged-1/` and began at
epoch 0.

**Cause.** The new check for lost commits counted as damage, though a quarantine already answers for lost votes.

**Fix.** `--recover` keeps a store whose pages and values are sound. The mark is set again only by the commit that records the
quarantine.

**Tests.** `DataFolder.ABackupThatIsOnlyBehindItsMarkIsKeptAndQuarantined`. The script that found it passes.
