# An archive node had no verdict for an epoch that it fetched again

Status: fixed

- **Found by** a model that read the code, and shown in the simulator.
- **Cause.** Repair fetches blocks, and not verdicts. So a node that was made an archive later answered 404 for the verdicts of epochs that it had dropped.
- **Fix.** An archive node judges each complete epoch that it repairs.
- **Cost.** One judgement for each, 64 an epoch at most.
- **Left.** An epoch that the node had skipped, and already held whole, gets none, as docs/protocol.md says. `recompute` gives it.
- **Test.** `Retention.ANodeThatBecomesAnArchiveGetsTheVerdictsOfWhatItHadDropped`.
