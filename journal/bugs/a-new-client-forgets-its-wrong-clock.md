# A new client forgot that its clock was slow

Status: fixed

- **Found by** a model. After `WRONG_CLOCK`, its next run took a verdict of 20 days ago from a stale mirror.
- **Cause.** The seal from the future was saved only beside a verdict, and without one no state was written.
- **Fix.** It is saved by itself too. Earlier releases read such a state.
- **Test.** `FollowerTest.RemembersThatItsClockIsSlowThoughItNeverHeldAVerdict`.
