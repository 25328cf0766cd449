# One run with a fast clock removed other apps' states

Status: fixed

- **Found by** a model, by reading, and then shown on `fetch`. With the clock 29 days fast, it removed a default state that was two days old. That app then had nothing against a rollback, and only its first checkpoint.
- **Cause.** States of over 30 days are removed, and their age went by the machine's clock alone.
- **Fix.** A state must also be 30 days older than the verdict that the client holds, whose time a committee has signed.
- **Test.** `faults.client_files.a_fast_clock_removes_only_states_that_are_really_old`.
