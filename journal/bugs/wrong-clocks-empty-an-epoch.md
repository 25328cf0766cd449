# Many wrong clocks can cut an epoch short, empty it, or make it late

Status: open
Known issue: An epoch is empty, short or late | Over a third of the seats have wrong clocks or collude | Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch

- **Known from** the project's own records. It takes over f seats with wrong clocks or colluding.
- **Fixed** are [one fast clock](one-fast-clock-empties-epochs.md) and [a far step back](clocks-stepping-back-empty-epochs.md).
- **Open.** A quorum's step forward closes the epoch early, and a list cannot be taken back. One slow clock beside f false lists can empty an epoch. One epoch can last 95 minutes after clocks are put right, nodes probe for the earlier time in it, and a fresh verdict can look expired.
- **Tried, and undone.** A node that had opened an epoch on time kept its close by the steady clock, if the wall clock jumped over 95 minutes ahead. That passed the test below. But in one of 600 seeds of the simulator, slow clocks had set the schedule and were put right, and the overdue epoch then stayed open beyond the two minutes in which nodes must recover. A model that tested it on real nodes also saw a false cutoff logged.
- **Why.** A step forward looks just like slow clocks that are put right, or a machine that slept, where closing at once is right. A slow member cannot tell a close that others have reached from one that they have given up, so the fast clock's mend does not carry over. [Three earlier rounds](../wrong-clocks.md) have the other options.
- **Test.** `Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch`, an expected failure.
