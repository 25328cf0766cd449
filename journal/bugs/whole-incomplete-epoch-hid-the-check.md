# A whole epoch with no verdict made the history check give up

Status: fixed

- **Found by** a starved run of `full-everything`. The checker said that the record lacked a block, and reported on no other promise.
- **Cause.** The twin skips incomplete epochs, and the comparison took every whole epoch for complete.
- **Fix.** Such an epoch fails the plan's bounds, and is left out of the comparison.
- **Test.** `test_a_whole_epoch_with_no_verdict_is_a_violation_and_hides_no_other` in `history_test.py`.
