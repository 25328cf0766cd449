# Of two runs that shared `--state` and `--out`, the one with the older verdict could write last

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** `--out` was written after the state's lock had been let go.
- **Fix.** A run locks `--out`, and then looks at the state once more. If another has saved a later verdict, it starts again.
- **Cost.** One more write of the state, and a lock file beside `--out` for a moment.
- **Tests.** `faults.client_files.a_run_that_waits_for_its_file_does_not_leave_an_older_list_than_the_state`.
