# After a short pause a node served the verdict before as `latest`, for a moment

Status: fixed

- **Found by** a model that tested the links, in 5 of 5 pauses of 7 s with 6 s epochs, for 20 to 80 ms. b1e7676 does the same.
- **Cause.** A node took only a gap longer than a link's silence, 62.5 s with hourly epochs, for a pause, and its HTTP threads served a view for 8 s.
- **Fix.** Voting and serving `latest` now have separate bounds. Once the close has passed, a gap of over a second withdraws `latest` at once, also from the HTTP threads that wake first. It returns with the seal, or when peers have said afresh that there is none, or after a link's silence. Votes are not held up.
- **Cost.** A node that stalls for over a second between a close and its seal answers 503 until the seal, or until its neighbours' next heartbeat, up to 25 s, while the log is stalled (63 s with no neighbour). It serves `held` meanwhile.
  A model that tested the fix found that the first version always took the 63 s without a quorum. The protocol's thread wakes four times a second. A shorter pause still delays a seal as a slow line would.
- **Tests.** `CatchingUp.ANodeThatWasBrieflyPausedOverASealIsNotCaughtUpUntilItHasIt`, which was the expected failure, and `APauseCostsNothingBeforeTheCloseAndLittleWhileTheLogIsStalled`. The script that found it passes.
