# `inherit` on a moved folder put all its keys into quarantine

Status: fixed

- **Found by** a model that tested the core, on real nodes. Two of four operators moved the new folder, ran `inherit`, and started with `--moved`. The log paused until a relaunch.
- **Cause.** `inherit` opened the store without the node's keys, so as a follower's, whose copy is recovered unasked.
- **Fix.** `node` and `inherit` open a store by the same function, from the settings. A copy is refused until `--moved` or `--recover`.
- **Cost.** `inherit` reads the key files.
- **Test.** `faults.inheritance.a_moved_store_is_refused_and_not_put_into_quarantine`.
