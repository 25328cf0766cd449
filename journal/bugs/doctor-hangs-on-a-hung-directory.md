# `doctor` hung if a read of the directory did

Status: fixed

- **Found by** a model that tested the mends of the clients and tools.
- **Cause.** It read the file with no limit on time.
- **Fix.** It gives up after 10 s, names the file, and goes on.
- **Cost.** None.
- **Tests.** `faults.directory.a_read_that_hangs_stops_neither_the_log_nor_sigterm` fails without the fix.
