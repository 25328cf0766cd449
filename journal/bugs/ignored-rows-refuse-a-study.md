# Rows that `judge` ignores made it refuse the study

Status: fixed

- **Found by** a model that tested the clients. A mesh with 9999 for its unscheduled pairs was taken for microseconds.
- **Cause.** The check of units read every row.
- **Fix.** It reads only those that count: scheduled pairs, at the least of their repeats.
- **Cost.** None.
- **Tests.** `Study.Commands` pads a study with both kinds, and fails without the fix.
