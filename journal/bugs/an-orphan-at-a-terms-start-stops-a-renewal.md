# With one pinned host gone, one that lags with an orphan stops every renewal

Status: fixed

- **Found by** a model, on real nodes. The orphan was its term's first epoch. The client failed closed.
- **Cause.** The lagging host's committee was the latest that enough hosts seemed to have reached. But the restart had passed it over, so the sound host could not show it.
- **Fix.** The client then takes the earlier committee, which both show, with the mirrors of the orphan's verdict.
- **Tests.** `OneOnTheOldSideOfARestartStopsNothing` and `TheCommitteeBeforeAnOrphansComesWithTodaysMirrors` in `tests/client/pinned_hosts_test.cc`.
