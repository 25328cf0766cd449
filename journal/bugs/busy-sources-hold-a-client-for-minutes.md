# When every mirror is busy, a refresh takes six minutes to fail

Status: open

Known issue: A refresh takes six minutes to fail, and not 30 s | All 48 mirrors answer that they are busy | `RefreshTest.SlowsDownAndGivesUpWhenAllAreBusy`

- **Found by** a model that checked changed tests. The last release's manual said 30 s, and this test's bound had gone from 31 s to 80 s, and then to six minutes.
- **Cause.** It is the cost of two fixes: [every source is asked](three-busy-mirrors-end-the-search.md), and [pauses double](peak-collapses-refreshes.md).
- **Why it stays.** A client cannot tell 48 busy sources from 47 and a sound one without asking them all. The old test also demanded under 30 requests, so no client can pass both it and the first fix's test.
  Asking all within 30 s is what collapsed the peak. No further fix was tried.
- **The test** has its bound of 31 s again, as an expected failure. It also bounds each pause by 8 s, and demands that the refresh ends with the last reply.
