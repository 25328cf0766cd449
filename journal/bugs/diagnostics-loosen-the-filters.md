# `--diagnostics` loosened `--not-in` and `--least-margin`

Status: fixed

- **Found by** a model that tested the clients. `--not-in DE` gave 81 relays, and with the option 88.
- **Cause.** The full verdict replaced the table, and has only one hour's doubts. The libraries did the same.
- **Fix.** `download_diagnostics` returns the table, with only the scores and estimates added. The command and both libraries have no other way to the full verdict.
- **Cost.** The hour's own `margin` and `countries` must be read at a node's `verdict.csv`.
- **Tests.** `faults.choice.diagnostics_change_no_choice`.
