# One slow mirror kept clients from a held verdict for over half an hour

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** `held` was asked for only after every source had ended, and each file had 15 minutes of its own.
- **Fix.** A source's `held` files take their turn in the same round, after four more sources. The whole refresh also has [one deadline](busy-sources-hold-a-client-for-minutes.md).
- **Cost.** After five useless sources in a row, a client may download a held verdict that it did not need.
- **Tests.** `RefreshTest.SlowSourcesDoNotKeepBackAVerdictThatANodeHolds`.
