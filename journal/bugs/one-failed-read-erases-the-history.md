# One failed read made a node throw its history away

Status: fixed

- **Found** by a model that tested release 0.5.0, and by a second one.
- **What happened.** One read of the history's file gave EIO as the node started. It set the sound file aside, and lost every epoch that its log had dropped.
- **Cause.** A failed read counted as damage, and nothing was copied from a file that had failed to open.
- **Fix.** After a failed read the node reads the whole file again, with growing waits. It gives the file up only after ten failures, and only if it can make a new one. The write-ahead log is set aside with it, and no earlier copy is replaced.
- **Cost.** A true bad sector now stops the history for about four minutes.
- **Tests.** `IndexFileTest.LosesNothingToADiskThatFailsReadsForAWhile` and `IsSetAsideIfItAloneGoesOnFailingReads`.
