# A skip just after a seal put sound keys in quarantine

Status: fixed

- **Found by** the simulator, when another change moved its random numbers.
- **Cause.** A node that was far behind replayed one epoch, whose block enrolled its keys, and skipped before it had entered the next. The skip was judged from the older roster, which lacked those keys.
- **Fix.** The node enters the next epoch first.
- **Test.** `AddARelay.SeveralVoteThoughTheySkippedTheBlockOfTheirEnrolment` met the race and failed without the fix. No test forces it.
