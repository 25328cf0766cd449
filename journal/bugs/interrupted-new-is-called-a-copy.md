# A crash during `--new` left a store that was refused as a copy

Status: fixed

- **Found by** a model that tested [the keys' marks](backup-from-before-the-upgrade-votes-again.md), by killing `node --new` at each sync after a relaunch.
- **Cause.** A store got its stamp only when it was first opened, and the keys had marks from the old network.
- **Fix.** The stamp is made before the store takes its name.
- **Test.** `StoreTest.ANewStoreIsNoCopyThoughItWasNeverOpened`, and the script that found it.
