# Many wrong clocks can cut an epoch short, empty it, or make it late

Status: limit

- **Known from** the project's own records. It takes over f seats with wrong clocks or colluding.
- **Fixed** are [one fast clock](one-fast-clock-empties-epochs.md) and [a far step back](clocks-stepping-back-empty-epochs.md).
- **Also fixed** is a brief leap forward. If its clock leaps more than 5 minutes past the close, a node goes on by the steady clock for a minute, or until the close is due by that. `Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch` was the expected failure.
  The cost: an epoch that is really overdue, as after all machines slept, closes up to a minute later. And a clock is shown to be fast only 85 s after such a leap, where it took 25 s.
- **Also fixed** is one slow clock beside f false lists. The member states the logged close if its steady clock says that it is due, and f + 1 other seats have it within reach. Neither holds for a close that is being given up.
  `Cutoff.OneSlowClockBesideFFalseListsEmptiesNoEpoch` fails without it. It does not help a member that opened the epoch over 5 minutes late, as after a restart.
- **The limit.** A quorum's step forward that is smaller, lasts longer, or spans the close still closes the epoch early or sets a wrong next close, and a list cannot be taken back.
  Assumption C said that clocks agree with each other, which clocks that step together do. It now says that they are right.
- **What follows from a wrong close in the log** is a choice, and not shown to be impossible. One epoch can last 95 minutes after clocks are put right, because senders go by a close that is within reach. Nodes probe for the earlier time in it, and a fresh verdict can look expired.
- **Tried, and undone.** A node that had opened an epoch on time kept its close by the steady clock, if the wall clock jumped over 95 minutes ahead. That passed the test below. But in one of 600 seeds of the simulator, slow clocks had set the schedule and were put right, and the overdue epoch then stayed open beyond the two minutes in which nodes must recover. A model that tested it on real nodes also saw a false cutoff logged.
- **Fixed at the second attempt.** A node whose clock bore the log's last cutoff out as it opened the epoch closes it no sooner than planned, by the steady clock, whatever the size or length of a step forward.
  A step forward does look just like slow clocks that are put right. But in that world the epoch is only late, by less than its length, and it is whole. That is better than losing it in both, so it is the cost, and the simulator now times such an epoch from its real opening.
  A model found that this at first cost a lone node its report, if it booted with the time of its shutdown. So reports aim at the earlier of the two closes (`Cutoff.ANodeThatBootsWithTheTimeOfItsShutdownStillReports`).
  If the step lasts, one empty epoch of seconds follows, as after a stall.
- **What remains.** The limit above now takes over f seats that have started since the epoch began, or whose clocks were already wrong at its opening. Those have no earlier time to go by.
- **Tests.** `Cutoff.ClocksThatAllStepForwardForMinutesCostNoEpoch` and `ClocksThatWereAllSlowAndArePutRightCostNoEpoch`.
