# A node gave up on a recent block for good

Status: fixed

- **Found by** a model, by reading, and then shown in the simulator.
- **How it showed.** After a skip, no peer supplied one of the last 48 blocks in 200 attempts. The node never asked again, unless the epoch was in its share. It had no receipts for that epoch, so a late report got a 404 there in place of its refusal.
- **Cause.** Repair knew only the share.
- **Fix.** It also fetches the recent epochs that the node lacks, from any neighbour that says it holds them.
- **Test.** `Retention.ARecentEpochThatNobodySuppliedAfterASkipIsFetchedLater`.
