# A forward clock step late in the window dropped all samples

Status: fixed

- **Known from** the project's own records, as a cost of 2ed91c4.
- **Cause.** The node made a new plan, which starts with no samples and had too little time.
- **Fix.** In the window's second half the running plan is only shortened, if seven eighths of it remain, which hold every pair's 12 samples. In an hour that covers steps of up to about nine minutes. Four fifths, the first try, measured 23 of 40 partners.
- **Cost.** Such a node has no spare rounds, and releases its reports at once.
- **Tests.** `Cutoff.AClockThatStepsForwardLateInTheWindowKeepsTheSamples` fails without it. `ShortenedWindow.EndsInTimeAndKeepsItsSamples` has the real asker. No real clock was stepped.
