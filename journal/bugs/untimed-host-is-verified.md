# A relay that nobody timed is carried over

Status: fixed

- **Found by** a model that tested studies. A host that was in no row was `verified`.
- **Cause.** `too-few-witnesses` was forgiven too.
- **Fix.** Only `inconclusive` is.
- **Tests.** `CarriedOver.IsNotARelayThatNobodyTimed`. It fails under version 1.
