# Many wrong clocks can cut an epoch short, empty it, or make it late

Status: open
Known issue: An epoch is empty, short or late | Over a third of the seats have wrong clocks or collude | Cutoff.ClocksThatAllStepForwardForMinutesCostNoEpoch

- **Known from** the project's own records. It takes over f seats with wrong clocks or colluding.
- **Fixed** are [one fast clock](one-fast-clock-empties-epochs.md) and [a far step back](clocks-stepping-back-empty-epochs.md).
- **Also fixed** is a brief leap forward. If its clock leaps more than 5 minutes past the close, a node goes on by the steady clock for a minute, or until the close is due by that. `Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch` was the expected failure.
  The cost: an epoch that is really overdue, as after all machines slept, closes up to a minute later. And a clock is shown to be fast only 85 s after such a leap, where it took 25 s.
- **Open.** A quorum's step forward that is smaller, lasts longer, or spans the close still closes the epoch early or sets a wrong next close, and a list cannot be taken back. One slow clock beside f false lists can empty an epoch. One epoch can last 95 minutes after clocks are put right, nodes probe for the earlier time in it, and a fresh verdict can look expired.
- **Tried, and undone.** A node that had opened an epoch on time kept its close by the steady clock, if the wall clock jumped over 95 minutes ahead. That passed the test below. But in one of 600 seeds of the simulator, slow clocks had set the schedule and were put right, and the overdue epoch then stayed open beyond the two minutes in which nodes must recover. A model that tested it on real nodes also saw a false cutoff logged.
- **Why.** A step forward looks just like slow clocks that are put right, or a machine that slept, where the epoch must be sealed within two minutes. So no rule can keep that promise and also outlast a step of two minutes. A slow member cannot tell a close that others have reached from one that they have given up, so the fast clock's mend does not carry over. [Three earlier rounds](../wrong-clocks.md) have the other options.
- **Test.** `Cutoff.ClocksThatAllStepForwardForMinutesCostNoEpoch`, an expected failure.
