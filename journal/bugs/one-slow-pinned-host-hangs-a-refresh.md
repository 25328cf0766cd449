# One slow pinned host held a refresh for a quarter of an hour

Status: fixed

- **Found by** a model that tested real nodes. One of three hosts sent an endless bundle, and `fetch --timeout 2` still ran after 130 s.
- **Cause.** Each host had 15 minutes at any timeout, and its greeting had no deadline.
- **Fix.** Each has the time of one refresh for its greeting, and one for its answer. Its bundle and each page of checked handovers earn it another, up to five in all.
- **Cost.** Hosts are still asked one after another, so a slow one delays a renewal by four minutes at the default timeout. One that drips true handovers of some months can make that 24. [A shorter turn](../lagging-pinned-hosts.md#time) would help a forger.
- **Tests.** `PinnedHostsTest.OneThatNeverEndsAFileHasOneTurn`, `NobodyWaitsForOneThatHasLostItsPeers` and `ASlowLineSilencesNoHost`.
