# Many wrong clocks can cut an epoch short, empty it, or make it late

Status: open
Known issue: An epoch is empty, short or late | Over a third of the seats have wrong clocks or collude | Cutoff.ClocksThatAllStepForwardByOneLengthCostNoEpoch

- **Known from** the project's own records. It takes over f seats with wrong clocks or colluding.
- **Fixed** are [one fast clock](one-fast-clock-empties-epochs.md), [a far step back](clocks-stepping-back-empty-epochs.md), and a far step forward. A node that opened an epoch on time, and has not slept, keeps its close by the steady clock if the wall clock jumps over 95 minutes ahead. That costs up to one more epoch when clocks that were all that slow are put right. `Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch` fails without it.
- **Open.** A quorum's smaller step forward closes the epoch early, and a list cannot be taken back. One slow clock beside f false lists can empty an epoch. One epoch can last 95 minutes after clocks are put right, nodes probe for the earlier time in it, and a fresh verdict can look expired.
- **Why.** A step forward looks just like slow clocks that are put right. After a small one, clients still hold a valid verdict and are owed the next within ten minutes of the true close, so waiting would be the fault. A slow member cannot tell a close that others have reached from one that they have given up, so the fast clock's mend does not carry over. [Three earlier rounds](../wrong-clocks.md) have the other options.
- **Test.** `Cutoff.ClocksThatAllStepForwardByOneLengthCostNoEpoch`, an expected failure.
