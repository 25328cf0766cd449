# A node that served an epoch's sealed table advised a restart of that epoch

Status: fixed

- **Found by** a model, once, at 250,000 relays in short epochs.
- **How it showed.** The node was still judging an epoch whose table it already served. It warned that the epoch had stalled, and that the maintainers could end that with a restart.
- **Cause.** The advice was held back if the node had no peers, lagged or had a fast clock, but not if only its own judging was slow.
- **Fix.** A node that holds the open epoch's table does not take the wait for the network's. It still says that the epoch is overdue here.
- **Test.** `RestartTriggerTest.NoRestartIsAdvisedForAnEpochWhoseSealedTableTheNodeServes`.
