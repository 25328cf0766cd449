# One damaged handover made `inherit` copy nothing, and advise `--recover`

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** Damage was caught only where an epoch was read.
- **Fix.** Any damaged value of the old folder is named and taken for missing, and the handovers after it are still copied. The node fetches that one from others.
- **Test.** `test_a_damaged_handover_costs_one_epoch_of_a_folder_from_two_relaunches_ago`.
