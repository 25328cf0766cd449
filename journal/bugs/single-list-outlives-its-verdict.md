# A list that one run wrote stayed in force after its verdict had expired, or after a malformed command line

Status: fixed

- **Found by** a model that listed what the manual warned of.
- **Cause.** Nothing was left to withdraw it. A malformed line was not trusted with `--out`.
- **Fix.** A run that writes a torrc or ids, or replaces a file and has a hook, leaves a sleeping process that writes the refusal at the expiry. A malformed line replaces a file that already holds a list. [One gap](a-list-outlives-its-keeper.md) is left.
- **Cost.** One idle process for each such file. Other CSV and JSON files are left alone, since to overwrite somebody's records would lose data.
- **Tests.** In `faults.choice`: `a_single_runs_list_is_withdrawn_at_its_expiry_unless_it_is_a_record_or_was_replaced` and `a_malformed_command_line_withdraws_a_list_and_spares_any_other_file`.
