# On a slow line, a stale mirror made `fetch` drop the honest download

Status: fixed

- **Found by** a model that tested the clients, at 64 to 128 kbit/s. It printed the older verdict, and said that no source had the current one.
- **Cause.** Once there was an older verdict to fall back on, the last sources had 30 s from their start. The stale download had used that up.
- **Fix.** They now have as long again as the fallback took, and at least 30 s.
- **Cost.** While the network is stalled, a mirror that stalls too can double the time of a refresh.
- **Tests.** `RefreshTest.AStaleAnswerThatTookLongLeavesTheOthersAsLongAgain` fails without the fix.
