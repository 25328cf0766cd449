# When every mirror is busy, a refresh takes six minutes to fail

Status: limit

- **Found by** a model that checked changed tests. The last release's manual said 30 s, and this test's bound had gone from 31 s to 80 s, and then to six minutes.
- **Cause.** It is the cost of two fixes: [every source is asked](three-busy-mirrors-end-the-search.md), and [pauses double](peak-collapses-refreshes.md).
- **Why it is a limit.** A client cannot tell 48 busy sources from 47 and a sound one without asking them all. The old test also demanded under 30 requests, so no client can pass both it and the first fix's test.
  Asking all within 30 s is what collapsed the peak. To stop after 30 s, with about nine asked, would let an operator with 61% of the mirrors end one refresh in a hundred.
- **What changed.** `fetch --follow` and the library's follower refresh in the background, so nobody waits for this, and they can be cancelled.
- **The test,** `RefreshTest.SlowsDownAndGivesUpWhenAllAreBusy`, shows the five to six minutes. It also bounds each pause by 8 s, and demands that the refresh ends with the last reply.
