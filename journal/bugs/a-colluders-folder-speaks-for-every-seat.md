# A colluder's made-up folders spoke for every seat in a relaunch

Status: fixed

- **Found by** a model that read the code.
- **Cause.** A store's list of its keys is unsigned, and their tickets and votes are public. So one colluder could supply the whole count of seats from an old epoch, and `relaunch` then ruled out later blocks that no honest folder had been heard on.
- **Fix.** At each start the keys sign a file in the folder, which no peer is sent. A folder speaks only for those keys.
- **Cost.** A folder that only an earlier release has opened needs `node --prepare-only`, or `--accept-loss-from`.
- **Left.** Folders of format 1 cannot be signed. The signature names no epoch, so whoever is handed an honest folder can reuse it.
- **Tests.** `faults.relaunch.a_folder_speaks_only_for_the_keys_that_signed_it`.
