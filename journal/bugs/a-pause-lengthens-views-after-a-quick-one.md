# A pause of half a minute lengthened views even after a quick one

Status: open

- **Found** by the simulator, in the hourly trial of seed 10.
- **Cause.** A member lets a view last five times as long as the last one that it gave up took to end. A member that was paused for 29 s made that two minutes. The next view was notarized in 0.2 s but not finalized, which left the measure as it was. A colluder led the one after, and held the log for two minutes.
- **Fix.** A round counts for no longer than the last whole view took.
- **Left.** A colluder who leads the very next view after such a pause still gets the long wait, once.
- **Tests.** `ViewTimerTest.AQuickViewThatIsNotGivenUpShowsThatASlowRoundIsOver`, and that seed.

## Open again

Only views after a quick one were mended. If most seats are held up for half a minute just as they give up a view, a silent leader of the next one holds the log for up to 100 s.
The timer cannot tell that from a slow quorum, which needs the long view. A sign of the pause itself was not tried. `ViewTimerTest.APauseOfHalfAMinuteDoesNotLengthenTheNextView` is the expected failure.
