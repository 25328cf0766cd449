# `status` did not say that the history had been made again

Status: fixed

- **Found by** a model. After damage, only one line of the node's log told that old epochs might be gone.
- **Cause.** The repair succeeds, so the node has no trouble to report.
- **Fix.** `status` names each `.damaged` history in the data folder, until the operator removes it. It does not fail for that.
- **Cost.** It needs the settings and the right to read that folder, so `--node`, `--fleet`, JSON and CSV do not show it.
- **Test.** `faults.health.a_history_that_was_made_again`.
