# An archive slips a forged epoch past a checkpoint

Status: fixed

- **Found by** a model. `recompute --checkpoint` accepted an epoch of a second log, signed with the first committee's keys, if the archive showed the true handovers first and the second log's afterwards.
- **Cause.** One walk from the genesis reached the checkpoint's committee, and another the epoch's. Nothing tied the two, and the archive was asked anew for each.
- **Mended.** The second walk starts at the checkpoint's committee. That also serves `history round-trips` and `explain --file`. The other readers of a remote archive check each answer by itself, or check a copy in memory.
- **Test.** `AnchoredLog.NoArchivePassesOffAnotherLogByChangingItsAnswers` lets the archive turn after every number of answers.
