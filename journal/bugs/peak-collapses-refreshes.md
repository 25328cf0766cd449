# A peak that fills the mirrors' lines collapses the clients' refreshes

Status: fixed

- **Known from** the project's own records. With twice the load that the lines carry, they were full, and only 1,136 of 8,000 clients had the verdict within 30 s.
- **Cause.** Refusals and copies took the lines. A client's pauses after busy replies grew by only 0.1 s each, it hedged as fast as ever among busy nodes, and two sources both sent the handover.
- **Fix.** Pauses double, from 0.5 to 8 s. A busy reply stretches the hedge's wait up to tenfold. A second source that has sent the update is set aside while the first sends the handover. Longer hedges alone, and pauses of up to 2 s, helped at full load; their runs at twice that were short of CPU, and show nothing.
- **Cost.** When all 48 sources are busy, a refresh takes about six minutes to fail. Mirrors that answer 503 on purpose delay a client more than before.
- **Tests.** `RefreshTest.SlowsDownAndGivesUpWhenAllAreBusy`, `AfterABusyReplyItDoesNotAskForASecondCopySoSoon` and `TakesTheHandoverFromOneSourceThoughTwoSentTheUpdate`. All fail on b1e7676.

`bench/client/peak_in_namespaces.sh`, at a handover, with 20 mirrors, on a busy machine. "Before" has the clients' other fixes, and the old pauses, cut off at 2 s.

| Load | Without the verdict after 30 s, before | After |
|---|---|---|
| The target's | 0 of 8,000, in [earlier runs](../mirrors.md) | 0, and 1.66 s at 99% |
| What the lines carry (`MACHINES=2000`, `http_mbit = 1`) | 621 of 4,000, median 11.7 s | 346, median 4.0 s |
| Twice that | 6,864 of 8,000 | 4,563, and 5,185 in a run whose clients began up to 2.7 s late |

Starving the clients and nodes of CPU is not mended: on three cores that other work shared, 5,372 of 8,000 waited over 30 s. Their own work needs over 80 s of
those cores in a minute, so no schedule serves them in time. The nodes sent 412 MB, against 509 to 596 in the earlier runs.
