# A replaced committee takes 158 s to follow the restart

Status: fixed

- **Found by** a model, on real nodes with hourly epochs.
- **Cause.** A level node fetched no proof in the last `report_slack` before its close. That is 2 s in the tests, and 150 s by default.
- **Fix.** The quiet time is 20 s at most. If most neighbours offer a restart there is none, and those that failed a request earlier in the epoch are asked too.
- **Tests.** `Restart.IsFollowedAtAnyTimeBeforeAnHourlyClose` in `tests/lab_sim/restart_test.cc`. `tests/protocol/timeouts_test.cc` adds up the hourly waits.
