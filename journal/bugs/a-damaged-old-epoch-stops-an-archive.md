# An old epoch that did not recompute stopped an archive at every start

Status: fixed

- **Found by** a model, by reading, and shown in the simulator.
- **Cause.** The search for missing verdicts caught damage that it met as it read, but not what its job then threw.
- **Fix.** It warns, and goes on to the next epoch.
- **Test.** `Retention.AnArchiveRunsOnThoughAnEpochThatItHoldsDoesNotRecompute`.
