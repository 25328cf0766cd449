# The test of an unread terminal hung by chance

Status: fixed

- **Found by** a model, in a run of the whole suite on a busy machine.
- **Cause.** The test measured a terminal's room, emptied it, and wrote nearly that much again. The kernel moves the first 4 KB to the reader's side in its own time, so the second write could find less room, and block. Under load it found less in 44 of 300 tries.
- **Fix.** The test waits for that move, and writes only while the terminal polls as writable. In 150 of 150 tries the terminal then polled as writable and had no room for a line. Before, it was usually just full. No expectation changed.
- **Test.** `faults.resources.a_terminal_that_nobody_reads_and_that_then_closes_does_not_stop_the_node`.
