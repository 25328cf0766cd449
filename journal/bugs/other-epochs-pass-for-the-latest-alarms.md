# Another epoch's or network's answer could pass for the one that was asked for

Status: fixed

- **Found by** a model that checked clients' records, by reading.
- **Cause.** Until the latest epoch is examined, `latest/alarms` shows the one before, and an incomplete one counted as quiet. `held/alarms` did not say that the node was behind. And `--checkpoint` only supplied the mirrors, which after a relaunch serve another log.
- **Fix.** Only a complete epoch stands in. The list has `behind`, at which `history` exits with 1. `history`, `explain` and `preview` pass over an answer that is not of the checkpoint's network.
- **Cost.** None.
- **Tests.** `HistoryRoutes.NeitherAnIncompleteEpochNorAnOldOnePassesForTheLatestAlarms` and `faults.client_files.no_answer_of_another_network_passes_for_the_checkpoints`.
