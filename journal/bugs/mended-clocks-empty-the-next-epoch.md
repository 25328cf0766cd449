# An epoch is empty minutes after a quorum's slow clocks are put right

Status: open

- **Found** by the simulator, in one of 300 seeds: `driftway-lab simulate --seeds 500037`, on a build near c054b5e8. That seed passes on 8810b538, but the test below does not.
  It breaks the promise Recovery, since the first whole epoch after the fault is incomplete. Nothing forks, no saved report is lost, and the epoch after it is whole.
- **What happens.** Epochs last 240 s, and a quorum's clocks have been 212 s slow for a whole epoch. They are put right 5 s before the logged close. The open epoch runs its planned length, and is sealed whole, 212 s late.
  But its cutoff is logged as the close that was due. So the next close is only 27 s away, which leaves no time to probe.
- **Cause.** `Cutoff::advance` takes a member's clock for fast if a quorum keeps the epoch open long after that clock has passed the close. `time_to_state` then lists the logged close in place of the time.
  Here the others keep it open by their steady clocks, as this member does. Their wall clocks agree with its own, so each takes a right clock for a wrong one.
- **In epochs of an hour,** the next epoch is shorter by as much as the clocks were slow. With seven nodes and one seed, it was whole after lags of 10 to 50 minutes, and empty after 55 minutes, 59.5 minutes and two hours.
- **The mend to try.** Let `Progress` say whether the sender's wall clock has passed the close, and count toward `clock_is_fast_` only those whose clocks have not. Members would then list the true time, and the next epoch would have at least half its length.
  A lone fast clock would still be found out, unless colluders say that theirs have passed the close too. So the bar may have to be f + 1 seats, which `Cutoff.OneFastClockBesideFFalseListsEmptiesNoEpoch` should try with that lie.
  The cost is that clocks which all step forward, and stay so, log a wrong close. Those look just like this world. None of this has been tried.
- **Test.** `Cutoff.SlowClocksThatArePutRightBeforeTheLoggedCloseLeaveTheNextEpochWhole`. `ClocksThatWereAllSlowAndArePutRightCostNoEpoch` allows for such an empty epoch, and can drop that allowance with the mend.
