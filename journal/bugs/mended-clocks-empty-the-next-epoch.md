# An epoch is empty minutes after a quorum's slow clocks are put right

Status: fixed

- **Found** by the simulator, in one of 300 seeds: `driftway-lab simulate --seeds 500037`, on a build near c054b5e8. That seed passes on 8810b538, but the first test below did not.
  It breaks the promise Recovery, since the first whole epoch after the fault is incomplete. Nothing forks, no saved report is lost, and the epoch after it is whole.
- **What happened.** Epochs last 240 s, and a quorum's clocks have been 212 s slow for a whole epoch. They are put right 5 s before the logged close. The open epoch runs its planned length, and is sealed whole, 212 s late.
  But its cutoff is logged as the close that was due. So the next close is only 27 s away, which leaves no time to probe.
- **Cause.** `Cutoff::advance` takes a member's clock for fast if a quorum keeps the epoch open long after that clock has passed the close. `time_to_state` then lists the logged close in place of the time.
  Here the others keep it open by their steady clocks, as this member does. Their wall clocks agree with its own, so each takes a right clock for a wrong one.
- **In epochs of an hour,** the next epoch is shorter by as much as the clocks were slow. With seven nodes and one seed, it was whole after lags of 10 to 50 minutes, and empty after 55 minutes, 59.5 minutes and two hours.
- **Fix.** Under version 5 a member's `Progress` says whether its wall clock is long past the close. A member believes its own once a quorum that has the epoch open says so, and lists that time.
  A lone fast clock beside f colluders is no quorum. Those who play false lists now tell that lie too, and `Cutoff.OneFastClockBesideFFalseListsEmptiesNoEpoch` still passes.
- **Cost.** Clocks that all step forward in mid-epoch, and are still wrong at the close, look just the same, and now log their time. If that sets a close that is out of reach, an empty epoch of seconds follows once they are right, and the next verdict is on time.
- **Left.** Under version 4, which is frozen, members list the logged close as before. Release 0.4.0 closes a link that brings it the new flag.
  This record once said the same of members that hear a quorum only through others. But those never take their clock for fast, and `Cutoff.SlowClocksThatArePutRightLeaveTheNextHourWholeThoughFewMembersLink` finds no empty epoch.
- **Tests.** `Cutoff.SlowClocksThatArePutRightBeforeTheLoggedCloseLeaveTheNextEpochWhole` and `SlowClocksThatArePutRightLeaveTheNextHourWhole`. `ClocksThatWereAllSlowAndArePutRightCostNoEpoch` no longer allows for an empty epoch.
  `ClocksThatAreAllFastFromMidEpochUntilItsSealPutOffNoVerdict` has the cost.
