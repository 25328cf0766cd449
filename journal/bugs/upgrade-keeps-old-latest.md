# A wrong `latest` that the last release stored survives the upgrade

Status: fixed

- **Found by** a model that tested the fix of [old-latest-after-skip](old-latest-after-skip.md).
- **Cause.** b1e7676 had finished fetching the skipped epochs without mending `last_complete`, and the new program trusted it.
- **Fix.** At each start a node looks for a complete seal after `last_complete`. If there is one, it fetches and judges that epoch as if it had just skipped it.
- **Cost.** One seal is read for each incomplete epoch since the last complete one.
- **Tests.** `CatchingUp.AWrongLatestThatAnOlderReleaseStoredIsMended`. The script that found it, which runs b1e7676 first, passes.
