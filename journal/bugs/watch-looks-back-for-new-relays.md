# `watch` told of a relay that was added during its pause as lost

Status: fixed

- **Found by** a model that read the code.
- **Cause.** It held the missed verdicts against today's list.
- **Fix.** They tell only of relays that were watched before.
- **Cost.** None.
- **Tests.** `WatcherTest.APastVerdictTellsNothingOfARelayThatWasNotWatchedThen`.
