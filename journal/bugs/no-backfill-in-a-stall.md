# No old epoch was fetched while the log was stalled

Status: fixed

- **Found by** a model that tested real nodes. One that had lost its disk still lacked every old seal and block after fifteen epoch lengths.
- **Cause.** Repair waited for an open epoch, and for the node to have caught up. Neighbours were asked what they hold only once in each epoch, however long it lasted.
- **Fix.** Repair resumes two minutes after a close, or one epoch length if that is less. It is then enough that the neighbours are no further. They are asked again after each epoch length. The same goes for the epochs from before a relaunch.
- **Cost.** A seal that takes over two minutes shares the line with repairs.
- **Tests.** `Retention.ANodeThatLostItsDiskFetchesTheOldEpochsDuringAStall` and `AnEpochIsFetchedFromANeighbourThatGotItLaterInTheSameStall` fail without the fix.
