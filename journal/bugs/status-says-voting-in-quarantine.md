# `status` says "voting" of seats in quarantine that copy votes

Status: fixed

- **Found by** a model that attacked the quarantine, on real nodes. An operator replaced disks one at a time, and waited for `status` to say `voting`. It said so at once for a node with over f seats, and the second recovery paused the log for good.
- **Cause.** Seats that copy votes gave no reason to abstain.
- **Fix.** They now say that they may have lost votes and only copy, so `status` says `not voting` and `doctor` warns until the keys are free.
- **Cost.** None.
- **Test.** `Quarantine.ANodeThatCopiesVotesSaysSo`, and the script that found it.
