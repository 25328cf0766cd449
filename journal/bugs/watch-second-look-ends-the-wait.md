# A second look at one verdict made `watch` tell of half a machine

Status: fixed

- **Found by** a model that read the code.
- **How it showed.** Under cron, a machine that had lost its relays for two reasons was told of before the next verdict.
- **Cause.** The second look saw no change, and so took the reasons for alike.
- **Fix.** Only a new verdict can end the wait.
- **Tests.** `WatcherTest.ASecondLookAtAVerdictReleasesNoMachineThatWaits`.
