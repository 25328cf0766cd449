# The packages read a shared state only after a refresh

Status: fixed

- **Found by** a model, by reading. A tab that had slept for 30 days failed once, though another had kept the state young. So did a client that was cut off, beside one that had saved the current verdict.
- **Cause.** JavaScript and Rust took in the stored state when they opened and when they saved.
- **Fix.** Each refresh begins by taking it in.
- **Tests.** `a refresh begins with what another run has saved`, in javascript/test and rust/tests.
