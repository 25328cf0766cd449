# A newcomer could sit out epochs of its probation

Status: fixed

- **Found by a model.** It became a witness after epochs 2, 5 and 8.
- **Cause.** An epoch offline kept the streak.
- **Fix, in version 4.** It ends a newcomer's.
- **Test.** `Probation.BeginsAgainAfterAnEpochOffline`
