# A list that its hook or a script had edited was never withdrawn

Status: fixed

- **Found by** a model that tested the clients' mends, with a hook that appends `StrictNodes 1`.
- **Cause.** The process that a single run leaves took any change of the file for a later run's list, and ended.
- **Fix.** Each run marks the file that it keeps with a lock, so a later run's list is known as such. Whatever else the hook leaves is this run's list. After that, so is the same file with lines added, and any torrc that still has its first line. The refusal leaves such lines in place.
- **Cost.** A list of ids or CSV that a script rewrites after the run counts as that script's own file.
- **Tests.** In `faults.choice`: `a_list_is_withdrawn_though_its_hook_or_a_script_has_edited_it` and `only_the_last_run_keeps_a_list`.
