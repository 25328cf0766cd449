# A directory file that hung kept a node from starting, without a word

Status: fixed

- **Found by** a model that tested the operator's tools. It ignored SIGTERM too.
- **Cause.** Only later reads had a thread of their own.
- **Fix.** So has the first. After 10 s the node starts on its last good copy, or exits and names the file.
- **Cost.** None.
- **Tests.** `faults.directory.a_read_that_hangs_stops_neither_the_log_nor_sigterm` now restarts the node, and fails without the fix.
