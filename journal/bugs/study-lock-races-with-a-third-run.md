# A study's run could fail because others took its new folder back and made it again

Status: fixed

- **Found by** a model that tested the studies, in 2 of 1,050 tries. Four threads that take the lock 300 times each showed it in 9 of 20 runs. No state was lost.
- **Cause.** A run that could not make its lock tried again only if the folder was still gone when it looked.
- **Fix.** It goes by why the lock failed, and tries up to 1,000 times.
- **Test.** `Study.NoRunFailsBecauseAnotherTakesTheFolderBack`, which without the fix fails about every other time.
