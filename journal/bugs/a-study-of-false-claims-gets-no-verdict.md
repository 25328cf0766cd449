# A study of claims that were all false was refused for its unit

Status: fixed

- **Found** by a model that tested release 0.5.0. Twenty servers in Europe claimed places overseas, and `judge --trusted` asked whether the times were in seconds.
- **Cause.** The check of the unit assumed that three quarters of all places are true.
- **Fix.** Beside trusted hosts, times are refused only if most also conflict with the quickest time to the same target, whatever that claims.
- **Test.** `test_claims_that_are_all_false_are_rejected_and_times_in_seconds_are_still_refused` in `Study.Atlas`.
