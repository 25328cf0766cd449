# Many wrong clocks can cut an epoch short, empty it, or make it late

Status: limit

- **Known from** the project's own records. It takes over f seats with wrong clocks or colluding.
- **Fixed** are [one fast clock](one-fast-clock-empties-epochs.md) and [a far step back](clocks-stepping-back-empty-epochs.md).
- **Also fixed** is a brief leap forward. If its clock leaps more than 5 minutes past the close, a node goes on by the steady clock for a minute, or until the close is due by that. `Cutoff.ClocksThatAllStepForwardForAWhileCostNoEpoch` was the expected failure.
  The cost: an epoch that is really overdue, as after all machines slept, closes up to a minute later. And a clock is shown to be fast only 85 s after such a leap, where it took 25 s.
- **Also fixed** is one slow clock beside f false lists. The member states the logged close if its steady clock says that it is due, and f + 1 other seats have it within reach. Neither holds for a close that is being given up.
  `Cutoff.OneSlowClockBesideFFalseListsEmptiesNoEpoch` fails without it. It does not help a member that opened the epoch over 5 minutes late, as after a restart.
- **The limit at first.** A quorum's step forward that is smaller, lasts longer, or spans the close still closes the epoch early or sets a wrong next close, and a list cannot be taken back.
  Assumption C said that clocks agree with each other, which clocks that step together do. It now says that they are right.
- **What follows from a wrong close in the log** is a choice between two harms. One epoch can last 95 minutes after clocks are put right, because senders go by a close that is within reach. Nodes probe for the earlier time in it, and a fresh verdict can look expired.
  The other choice is to close before the time that the log has announced, and that refuses reports which their senders handed in on time.
- **Tried, and undone.** A node that had opened an epoch on time kept its close by the steady clock, if the wall clock jumped over 95 minutes ahead. That passed the test below. But in one of 600 seeds of the simulator, slow clocks had set the schedule and were put right, and the overdue epoch then stayed open beyond the two minutes in which nodes must recover. A model that tested it on real nodes also saw a false cutoff logged.
- **Fixed at the second attempt.** A node whose clock bore the log's last cutoff out as it opened the epoch closes it no sooner than planned, by the steady clock, whatever the size or length of a step forward.
  A step forward does look just like slow clocks that are put right. But in that world the epoch is only late, by less than its length, and it is whole. That is better than losing it in both, so it is the cost, and the simulator now times such an epoch from its real opening.
  A model found that this at first cost a lone node its report, if it booted with the time of its shutdown. So reports aim at the earlier of the two closes (`Cutoff.ANodeThatBootsWithTheTimeOfItsShutdownStillReports`).
  If the step lasts, one empty epoch of seconds follows, as after a stall. That broke the promise Recovery, and was [mended later](mended-clocks-empty-the-next-epoch.md).
- **Fixed at the third attempt.** A restart made a node forget that time, so a quorum that restarted in the epoch of a step still emptied it. The store now keeps it, by the steady clock, which outlasts the process.
  A node uses it if that clock lies between the stored opening and close. The boot's id would say more surely that it is the same clock, but the packaged unit hides it. So the time is stored only after a day of uptime, which a node that starts after a boot does not meet by chance.
  The cost: if a machine is suspended while its node is stopped, the node waits out the rest of that epoch, unless f + 1 others list.
- **What remains** takes over f seats that collude, or have fast clocks and no earlier time to go by. Those opened the epoch on a wrong clock, or were started in it within a day of a boot.
  - Fast clocks after a boot look exactly like a long power cut. After a cut the close is hours past, and the promise Refused demands that a report made now is refused. So it is refused in the other world too. This does not rest on the two minutes of Recovery.
  - Clocks that are wrong together for a whole epoch are the only time that the nodes have.
  - In each case the epoch is marked incomplete and its reports are refused with proofs.
- **Tests.** `Cutoff.ClocksThatAllStepForwardForMinutesCostNoEpoch`, `ClocksThatWereAllSlowAndArePutRightCostNoEpoch` and `ClocksThatAllStepForwardAroundARestartCostNoEpoch`. `FastClocksAfterABootLookLikeALongPowerCut` plays both worlds.
