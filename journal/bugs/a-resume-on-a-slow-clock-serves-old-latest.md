# A node that resumed on a slow clock, and was then cut off, served an old `latest`

Status: fixed

- **Found by** a model, by reading, and shown in the simulator.
- **Cause.** A node that saw its epoch begin trusts the steady clock to bound the close. That clock stands still in a suspend.
- **Fix.** After a suspend, or a pause of over a minute, the node counts as one that started within the epoch.
- **Cost.** If it is then cut off, it serves `held` after a minute, and not from the close.
- **Test.** `CatchingUp.ANodeThatResumesOnASlowClockDoesNotVouchForItselfByItsClocks`.
