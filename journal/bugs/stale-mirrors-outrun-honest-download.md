# Stale mirrors hold a client on an old verdict

Status: fixed

- **Found by** a model that tested the clients. With 37 of 60 stale, 16 of 16 runs at 256 kbit/s ended two epochs behind. The project's own records had 1 refresh in 20 on fast lines.
- **Cause.** A refresh ended at the sixth source with nothing newer, whatever was under way or unasked.
- **Fix.** It ends only at the current verdict, or when every source has been asked. The last slow ones get 30 s more, or as long as the asking took. If a checked seal shows a newer epoch, it waits for them to the end: the update's seal is now checked before the whole bundle is asked for.
- **Cost.** While the network is stalled, and between a close and its seal, a refresh asks all its sources (48, with second addresses and former mirrors up to 128) in place of six. A client that missed a verdict checks its handovers twice.
- **Tests.** `RefreshTest.NoNumberOfStaleSourcesHidesTheCurrentVerdict` and `WaitsForASlowBundleOnceItsSealIsProven`. That fails on b1e7676, and the script that found it now passes. The test that expected six sources in a stall now expects each to be asked once, and a bounded wait.
