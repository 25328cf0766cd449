# A node that skips stops serving the verdict that it holds

Status: fixed

- **Found by** a model, on real nodes. Cut off just after a skip, it answered `held` with "no epoch is complete yet".
- **Cause.** Its view left out the last complete epoch while a later one might have been skipped. `latest` has a guard of its own for that.
- **Fix.** The view always has it. That costs nothing.
- **Test.** `Skipping.HidesNoVerdictThatTheNodeHolds`.
