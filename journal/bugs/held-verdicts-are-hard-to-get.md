# After a restart in a stall, clients got the held verdict late, or not at all

Status: fixed

- **Found by** a model that tested the mends of the clients and the HTTP server. One stale mirror hid all newer held verdicts, `--diagnostics` failed, and 48 mirrors took minutes.
- **Cause.** [Held verdicts](restarted-node-serves-no-latest.md) were asked for only if no source had any answer, and only for the table. A node that had not caught up counted as a busy line.
- **Fix.** They are asked for whenever the verdict is not current, and for the diagnostics too. Such a node causes no back-off. `checkpoint` still needs a node that has caught up, since it may take that node's word.
- **Cost.** In such a stall a client asks each mirror twice.
- **Tests.** `faults.partition.a_client_gets_the_verdict_of_a_mirror_that_restarted_in_a_stall` and `RefreshTest.NodesThatHaveNotCaughtUpAreAskedSoonForWhatTheyHoldThoughAStaleOneAnswered`.
