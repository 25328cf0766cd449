# `watch` said nothing while its clock was behind

Status: fixed

- **Found by** a model that tested wrong clocks.
- **How it showed.** After a step back of an hour it refused every verdict, and sent neither `lost` nor `no-verdict`.
- **Cause.** Only the wall clock made a verdict stale.
- **Fix.** A clock that the client finds wrong is told at once, and the steady clock counts too. Only a verdict ends the lack of one.
- **Tests.** `WatcherTest.AClockThatIsBehindIsToldAtOnceAndOnlyAVerdictEndsThat`.
