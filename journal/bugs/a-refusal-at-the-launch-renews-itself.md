# A refusal renewed itself

Status: fixed

- **Found by a model.** One bad hour kept 604 founders out for good.
- **Cause.** The charge for the last refusal decided the next.
- **Fix, in version 4.** It ends after three clear epochs in which it alone decided.
- **Test.** `RefusalsEnd.WithinThreeEpochsOfAQuarrelAtTheLaunch`
