# A state that was saved under a slow clock was removed

Status: fixed

- **Found by** a model, by reading, and then shown on `fetch` with a file dated 1970. That app then had nothing against a rollback.
- **Cause.** Other apps' states were [judged old](a-fast-clock-removes-other-states.md) by their files' times alone.
- **Fix.** Its committee must be too old to trust as well. One that cannot be read stays.
- **Test.** `faults.client_files.a_young_state_that_was_saved_under_a_slow_clock_stays`.
