# A mirror sent whole tables after it had skipped

Status: fixed

- **Found by** a model that tested the clients.
- **How it showed.** Clients two epochs behind got the whole table, though the node had fetched the skipped epochs seconds after the skip. Those who come once a day did so for a day.
- **Cause.** The ledger begins anew after a gap, and never looked back. Its files were also cached for the rest of the epoch.
- **Fix.** Once the epoch before its first is there, the node builds a longer ledger beside the one that it serves from. It then swaps them, and makes the files again.
- **Cost.** Up to 48 tables are read again each time that the gap has shrunk, and a second ledger is in memory meanwhile.
- **Test.** `RefreshFilesTest.TheyReachBackAgainOnceSkippedEpochsHaveBeenFetched`
