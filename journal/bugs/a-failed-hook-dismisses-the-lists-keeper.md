# A run whose hook failed left Tor with the last list for good

Status: fixed

- **Found by** a model that tested the clients. The hook failed for a moment during a second run. The file had the refusal, but Tor kept the first list past its expiry.
- **Cause.** The second run relieved the first one's keeper, ran its hook twice within milliseconds, and exited.
- **Fix.** A run whose hook fails on a refusal leaves a process that repeats it for up to an hour, or until a later run takes over.
- **Left as it is.** A follower that is stopped while its hook fails exits with 1, and leaves no process, which would hold up systemd's stop.
- **Test.** `faults.choice.a_hook_that_fails_through_a_later_run_is_repeated_for_its_refusal`
