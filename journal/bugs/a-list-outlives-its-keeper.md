# A list stays in force if no process is left to withdraw it

Status: open

- **Found by** the model that mended [single runs' lists](single-list-outlives-its-verdict.md).
- **Cause.** A file cannot expire by itself, and Tor has no option that does. SIGKILL or a power cut ends `--follow` until it is restarted. The process that a single run leaves is also ended by any reboot, and by systemd when a timer's command has finished.
- **Also,** as another model found: a single run leaves no process if its own hook edits the list, since it cannot tell that from a newer run's list.
- **Tried.** That process is the attempt. It does not refuse at SIGTERM, since every list that a systemd timer writes would then be withdrawn at once. To refuse a torrc without `--follow` would close the second case, but break every such timer and cron job.
- **Tests.** `faults.choice.a_list_is_withdrawn_though_no_process_is_left_to_do_it` and `…though_its_own_hook_has_edited_it`, which are expected to fail.
