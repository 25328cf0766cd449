# Moving a node that was restored from a backup forked the log

Status: fixed

- **Found by** a model, on real nodes. Two seats of four were put back from backups of the open epoch, and abstained. They were then moved as the manual says, and sealed that epoch again with a lagging seat.
- **Cause.** `--moved` had two meanings: that this copy replaces the last folder, and that any earlier doubt was wrong.
- **Fix.** It has only the first. `--never-restored` has the second.
- **An option that lost, on argument.** To revive tickets only if the stamp vouches for the folder. But it also does after `mv`, after a disk is moved, and when the flag is given twice.
- **A second find.** If the restored folder's start failed on a full disk, the doubt was never stored, and the move forgot it. An empty file now records it first (`DataFolder.ADoubtOutlastsAStartThatFailsAndAMove`).
  A backup that is moved with no start at all has the bytes of a sound folder's copy. So `--moved` is the operator's word that the node last ran on that folder.
- **Cost.** An operator who gives `--moved` to end a doubt, as the last release's manual says, finds that `status` now names the other flag.
- **Tests.** `Tickets.OfARestoredBackupStaySuspendedWhenItIsMoved`, `DataFolder.ACopyStartsButVotesOnlyOnItsOperatorsWord`, and `MOVE_REVIVES` in the model.
