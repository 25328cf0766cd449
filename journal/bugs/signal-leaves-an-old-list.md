# A signal, or a malformed command line, left an old or empty list

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** Only exceptions led to a refusal. A single `fetch` that `timeout` ended, that wrote to a closed log or that met a limit on file size left the last run's file. So did `--follow` after SIGUSR1 or SIGXCPU.
  `fetch --country "$UNSET" --format torrc > FILE` left an empty file, which Tor takes for no restriction.
- **Fix.** `EndingSignals` holds such signals back until the refusal is written. A command line that does not parse prints the refusal too.
- **Mended later.** A malformed command line [left the old `--out`](single-list-outlives-its-verdict.md).
- **Tests.** In `faults.choice`: `a_single_run_that_is_ended_leaves_a_refusal`, `a_single_run_leaves_no_old_list_for_a_closed_log_or_a_limit_on_files`, `no_signal_that_follow_can_catch_leaves_its_list_behind` and `a_malformed_command_line_prints_a_refusal_too`.
