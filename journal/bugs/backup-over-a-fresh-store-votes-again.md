# A backup's files passed for the original beside the stamp of a fresh store

Status: fixed

- **Found by** a model that tested the operator's recipes, on real nodes. It made a store with `--recover --prepare-only`, copied a backup's files over it, and forked an epoch.
- **Cause.** A power cut may leave a stamp behind its store, so one that counted 0 commits vouched for any store.
- **Fix.** A store draws an id as it is made, and its stamp's name holds it.
- **Cost.** A store that the last release makes anew beside a stamp needs `--moved` at the next upgrade, since it may as well be that release's backup. `StoreTest.AStoreThatAnEarlierReleaseMadeAnewOpensAsMovedUnlessItCanVoteAgain` used to demand no flag. That was wrong: a backup that was in quarantine, or past the mark, looks the same and may have voted since.
- **Test.** `StoreTest.TheStampOfAFreshStoreDoesNotVouchForABackup`, and the script that found it.
