# Votes waited behind a judging

Status: fixed

- **Known** from [runs on 500 machines](../separate-machines.md), where members took about 3 s from a block to their vote.
- **Cause.** All jobs had one queue. A member judges its pool again at the close, and each proposal that it holds. The check of the next block, and the beacon's dealings and openings, waited for that, so one lost view could cost the next.
- **Fix.** Judgings have a queue and threads of their own.
- **Cost.** Twice as many worker threads, most of them idle. It was not measured on separate machines.
- **Test.** `DriverTest.NoOtherJobWaitsBehindJudgings`, and `Wait.NoVoteWaitsForAJudging`.
