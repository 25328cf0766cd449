# `init --restore` took an incomplete epoch for a stall of 30 days

Status: fixed

- **Found by** a model, by reading, and then shown on two nodes. It took a checkpoint that is too old, in a running network.
- **Cause.** [That is allowed](no-restore-in-a-stall-of-30-days.md) if no source shows a young verdict, and it looked only at each source's newest seal.
- **Fix.** It goes by the newest complete epoch that a source has shown.
- **Test.** `faults.restore.nor_does_it_if_the_newest_epoch_is_incomplete`.
