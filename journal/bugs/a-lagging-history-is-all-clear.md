# A node that was behind reported no alarms and nothing missing

Status: fixed

- **Found by** a model that tested real nodes. Cut off at epoch 3 of 12, it answered `0 rows for epoch 1 to 3` with status 0, and won over a sound node. So did one whose history another process had locked.
- **Cause.** A period ended at the node's newest note.
- **Fix.** It ends at the newest sealed epoch or, on a node that is not level, at the newest that the clock says was due. Lists say whether they are `behind`. The command prefers a node that is not, and fails if there is none. A history that cannot be written is a trouble.
- **Cost.** For a moment after each seal, the newest epoch shows as missing. In a stall that leaves no node level, `history` exits with 1 unless `--to` is early enough.
- **Tests.** `HistoryRoutes.ANodeThatIsCutOffCountsTheEpochsThatWereDueAsMissing` and `AHistoryThatIsStuckIsBehindAndATrouble`
