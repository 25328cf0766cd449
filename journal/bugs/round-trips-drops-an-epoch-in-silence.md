# `history round-trips` left out an old epoch, and exited with 0

Status: fixed

- **Found** by a model that tested the auditor's tools on real nodes.
- **How it showed.** A follower lacked epochs 5 to 15. `--from 2 --to 5` gave epochs 2 to 4, and no word of epoch 5.
- **Cause.** The command excused any period's last epoch as "only just sealed". A node's `behind` did the same if its history ended one epoch before the period did.
- **Fix.** The command names every missing epoch, and excuses only the last of a period that runs until now. `behind` uses the one test that alarms had, which knows where the log ends.
- **Tests.** `faults.history.round_trips_of_a_period_that_lacks_its_last_epoch_are_a_failure`, and `HistoryRoutes.AHistoryThatIsStuckIsBehindAndATrouble`.
