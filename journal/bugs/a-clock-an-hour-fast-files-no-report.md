# A node whose clock was an hour fast filed no report

Status: fixed

- **Found by** a model, in the simulator. A clock that is set to local time is enough.
- **How it showed.** With a clock 58 minutes, 2 hours or 4 days fast, the node's relay was in none of four blocks. From an hour on it answered no probes either. At 40 minutes all was well.
- **Cause.** By its clock the epoch had closed before it opened, so it planned no probes, or an empty window.
- **Fix.** If most of its neighbours still have the epoch open 150 s after its own close, a node with no window measures for five minutes and reports at once.
- **Cost.** Such a node's samples span five minutes and not 55.
- **Test.** `Cutoff.ANodeWhoseClockStaysFastStillReportsInTime`.
