# Printed CSV, JSON and GeoJSON stated no expiry

Status: fixed

- **Found by** a model. The reader of `fetch > FILE` could not check it.
- **Cause.** Only `--out` added `valid_until`.
- **Fix.** Each has it. In printed CSV it is the last column, so that no other moves.
- **Test.** `faults.choice.a_single_run_leaves_no_process_and_no_list_that_does_not_state_its_expiry`.
