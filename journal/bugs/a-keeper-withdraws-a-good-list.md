# A keeper could withdraw a good list, or tell the hook of an old refusal

Status: fixed

- **Found by** a model that tested [the mends of the keeper](a-list-outlives-its-keeper.md).
- **Cause.** A run that was its terminal's only command sent SIGHUP as it exited, before the keeper had left the session. That withdrew 8 to 18 of 20 lists. And the process that repeats a hook looked for a later run before its pause, and not after it.
- **Fix.** The keeper drops a SIGHUP from before it left, and the look comes last. A hook that fails after a signal, which got no second try, now gets one (`a_list_is_withdrawn_when_a_shutdown_ends_its_keeper`).
- **Tests.** In `faults.choice`: `a_run_that_ends_its_terminals_session_keeps_its_list` and `a_hook_is_not_repeated_for_a_refusal_that_a_list_has_just_replaced`.
