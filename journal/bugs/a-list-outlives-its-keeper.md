# A list stays in force if no process is left to withdraw it

Status: fixed

- **Found by** the model that mended [single runs' lists](single-list-outlives-its-verdict.md).
- **Cause.** A file cannot expire by itself, and Tor has no option that does. After SIGKILL or a power cut, the list stays until the next run.
- **Mended.** The process that a single run leaves also ended at any reboot, at a logout, and when a systemd timer's command had finished. It now withdraws the list at every signal that it can catch, as `--follow` does, and tells the hook and the system's log why.
- **Cost.** After a reboot the file has the refusal until the next run. A timer's service needs `KillMode=process`.
- **Tried.** That process, which is kept. And on a real Tor, a fragment that has the refusal, and includes the list from its keeper's `/proc/PID/fd`.
  With the keeper killed, a Tor that started anew had the refusal. But one that ran on kept the list, and the file no longer showed the list to any other reader. It is not kept.
- **No mend exists for a Tor that runs on.** It has the list in its memory, and only some process can make it read the file again.
- **Other designs.** To demand `--follow` would break the manual's own example, and every cron job. To leave no process brings the whole bug back.
- **What the process breaks.** Ids or a torrc that `--out` wrote as a record are replaced at the expiry, and a hook can run a second time. A job that renews its list in time sees no change.
- **Fix.** There is no keeper now, and the claim above that no mend exists was wrong. [Tor has the list only from a follower that owns it](../owned-tor.md), and any other file states its expiry. That also mends a run that is a container's command, whose keeper always died with it, and a list that is mounted into a container as one file, which never changed there.
- **Tests.** `faults.tor.no_list_outlives_its_verdict_whatever_befalls_its_follower_or_its_file`, `faults.choice.a_single_run_leaves_no_process_and_no_list_that_does_not_state_its_expiry` and `followed_ids_state_their_expiry_and_a_mount_of_the_file_keeps_no_list`.
