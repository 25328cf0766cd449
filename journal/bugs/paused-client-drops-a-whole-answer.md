# A client that had been paused threw away the answer that was waiting

Status: fixed

- **Found by** a model that tested the clients. After 40 s it blamed the mirror, and printed its older verdict.
- **Cause.** The client's own pause counted against the least rate of a download.
- **Fix.** Time in which the process did not look at a download does not count.
- **Cost.** None.
- **Tests.** `faults.client_files.a_pause_of_the_client_is_not_held_against_the_mirror` fails without the fix.
