# One paused run made every `choose` of another Rust app hang

Status: fixed

- **Found by** a model. A run was stopped while it held the state's lock.
- **Cause.** The crate waited for that lock without a limit, and held the client's mutex meanwhile.
- **Fix.** It locks and writes outside the mutex, and gives up after 60 s, as the command does. `choose` waits up to 5 s for a new verdict to be saved, and then fails with `BAD_FILE`. The lock now follows the command's rules, so the two exclude each other.
- **Test.** `a_choice_does_not_hang_while_another_run_holds_the_state`, in `rust/tests/transport.rs`.
