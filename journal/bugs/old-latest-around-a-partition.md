# A node served an old `latest` around a partition

Status: fixed

- **Found by** two models: one saw it twice in a record of 414 epochs, and another reproduced both cases on real nodes.
- **Cause.** A node stayed `caught_up` until a peer claimed a lead, so one that lost every link stayed so for ever. And after a restart any three neighbours could confirm it, since those that it could not reach were left out of the count.
- **Fix.** [One rule](../latest.md) replaces those cases: a node is level only while half of the committee has lately said so.
- **Cost.** In a stall with under half of the seats up, `latest` answers 503, and clients go to `held`.
- **Tests.** `CatchingUp.ANodeThatIsCutOffCallsItsVerdictTheLatestOnlyUntilTheClose` and `NodesOnTheSmallSideOfAPartitionDoNotVouchForEachOther` fail without the fix. `lab/sim/latest_watch.cc` holds every seed to the rule.
- **A test was changed.** `APauseCostsNothingBeforeTheCloseAndLittleWhileTheLogIsStalled` demanded `caught_up` with two of seven seats up, which is the small side of a partition. It now has four up.
