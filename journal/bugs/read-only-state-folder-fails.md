# `fetch` failed for good once its default state could not be written

Status: fixed

- **Found by** a model that tested the clients, with a home that was remounted read-only. The manual and the last release take the verdict.
- **Cause.** The mend for [the default state](default-state-fails-open.md) excused a folder that cannot be written only while it held no state.
- **Fix.** It takes the current verdict there, with or without a state.
- **Undone.** Such a run [left no trace](stateless-run-leaves-no-trace.md), so it fails again, and now names the options that help.
- **Tests.** `faults.client_files.a_state_that_became_read_only_lets_no_verdict_be_shown`.
