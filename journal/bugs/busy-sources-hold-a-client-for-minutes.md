# A refresh had no deadline

Status: fixed

- **Found by** a model that checked changed tests: with 48 busy mirrors it took six minutes to fail. Another showed that one slow mirror can hold it for 15 minutes a file.
- **Cause.** Each download had a bound, but not their sum. With the caller's own `download`, time stood still. And a try of a source read the clock anew each time that it was run, so it could throw a finished download away.
- **Fix.** One transport serves a whole refresh, and has one deadline of twelve times `--timeout`. Diagnostics [have their own](client-mends-went-too-far.md). A follower that ran out of time with no verdict gets 15 minutes more for its next try.
- **Tried.** A deadline of 30 s asks about nine busy mirrors, which would let that operator end one refresh in a hundred. Shorter pauses are what [collapsed the peak](peak-collapses-refreshes.md).
- **Cost.** Only 35 busy mirrors are asked. An operator with 61% of the mirrors has all of those in 3 draws of 100 million. A new client on a line under 32 kbit/s must raise `--timeout`, and [junk](junk-uses-up-a-slow-line.md) can use up the time on a slow one. After a minute at ten times the mirrors' capacity (`client_crowd`), the median wait stays at 197 s, but the wait at 99% grew from 782 to 3,626 s, until [clients came back sooner](crowded-out-clients-wait-an-hour.md).
- **Tests.** In `RefreshTest`: `EndsAtOneDeadlineHoweverManyFilesItsSourcesDrawOut`, `SlowsDownAndGivesUpWhenAllAreBusy` and `KeepsADownloadDuringWhichItsClockPassesTheBoundOfAStep`. In `FollowerTest`: `TakesLongerOnceARefreshHasRunOutOfTimeWithNoVerdict` and `CountsTheTimeThatTheCallersOwnDownloadsTake`.
