# A shared state forgot a restart

Status: fixed

- **Found by** a model, by reading, and then shown in a unit test. An app with a checkpoint from after a restart shares its state with one that crossed it. A third, which holds the orphan's committee, then calls that state forged.
- **Cause.** `Client::resume` merged the past committees, but not the restart that explains the gap among them.
- **Fix.** It merges both.
- **Test.** `ClientRestart.IsKeptInAStateThatALaterCheckpointsClientShares`.
