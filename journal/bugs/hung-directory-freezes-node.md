# A directory read that hung froze the node

Status: fixed

- **Found by** a model that reviewed the design, with a FIFO in the file's place. The node stopped voting and ignored SIGTERM.
- **Cause.** The file was read on the protocol's thread.
- **Fix.** It has a thread of its own, which is left behind at a stop if it is stuck. A read that hangs at the start still holds up the start.
- **Test.** `faults.directory.a_read_that_hangs_stops_neither_the_log_nor_sigterm`.
