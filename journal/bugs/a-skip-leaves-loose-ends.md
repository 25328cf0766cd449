# A node that skipped kept too few epochs, and said nothing of a refused report

Status: fixed

- **Found by** models, by reading, and shown in the simulator.
- **Cause.** It fetched two epochs fewer than `recent_epochs`. And it told the fate of its reports only when it sealed their epoch.
- **Fix.** It fetches them all, and reads that fate from the roster that it skips to, where that shows it.
- **Tests.** `Retention.ANodeThatSkipsFetchesAllOfItsRecentEpochs` and `Cutoff.ANodeThatSkipsStillSaysWhatBecameOfItsLastReport`.
