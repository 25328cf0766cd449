# A terminal that nobody read froze the node

Status: fixed

- **Found by** a model that tried faults which other programs have had.
- **Cause.** [The mend for pipes](blocked-log-freezes-the-node.md) polled and then wrote. A terminal polls as writable with any room at all.
- **Fix.** One thread does all writing to standard error, and the others wait 100 ms for it, once. `stderr` itself is replaced, so a node that fails to start does not hang on its last message either. Closed standard streams are filled with `/dev/null`, since a file that took their number would get the log.
- **Rejected.** Opening the terminal again without blocking fails after `su`, and does nothing for a file on a hung disk. spdlog's own queue waits for its thread at exit, and loses lines in a crash.
- **Cost.** A thread. Beyond 64 KiB, unread lines are dropped and counted.
- **Tests.** In `faults.resources`, `a_terminal_that_nobody_reads_and_that_then_closes_does_not_stop_the_node`, `a_node_that_cannot_start_exits_though_nobody_reads_why` and `no_file_takes_the_place_of_a_closed_log` fail on 0.3.0.
