# After a pause, a node refused the rationed routes for five times as long

Status: fixed

- **Found by** a model that tested real nodes. A pause of 40 s during a preview cost 200 s.
- **Cause.** The ration and the historian took elapsed time for work, and no debt had a bound.
- **Fix.** Both count the thread's processor time. A debt is at most five minutes, and `Retry-After` has the true wait.
- **Cost.** Jobs of over a minute each can take more than a fifth of a core.
- **Tests.** `WorkRationTest.APauseIsNotWork` and `ADebtIsBoundedAndTheRefusalSaysHowLongItLasts`
