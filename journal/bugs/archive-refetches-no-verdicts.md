# An archive node had no verdict for an epoch that it fetched again

Status: fixed

- **Found by** a model that read the code, and shown in the simulator.
- **Cause.** Repair fetches blocks, and not verdicts. So a node that was made an archive later answered 404 for the verdicts of epochs that it had dropped.
- **Fix.** An archive node judges each complete epoch that it repairs.
- **Cost.** One judgement for each, 64 an epoch at most.
- **Mended again.** An epoch that the node had skipped, and already held whole, got none. An archive now goes through its log once, ten epochs a second, and judges those at the same rate as repairs.
- **Test.** `Retention.ANodeThatBecomesAnArchiveGetsTheVerdictsOfWhatItHadDropped`, `Retention.ANodeThatBecomesAnArchiveJudgesWhatItHadSkippedButHolds`.
