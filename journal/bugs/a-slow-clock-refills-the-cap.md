# A start with a slow clock gave a capped mirror a new day's share

Status: fixed

- **Found by** a model that tested real nodes. Each start with a clock that was then put right gave 26.7 MB more. Three plain restarts also used up what is kept for refusals.
- **Cause.** A step of the wall clock counted as time that had passed, and each start recorded an hour ahead.
- **Fix.** A running node pays by the steady clock, and its record never goes back. Refusals are recorded only two minutes ahead.
- **Cost.** After a clock that was fast, each restart loses the saved-up share until that date has come. A start with a fast clock still gains a day's share once.
- **Tests.** `MonthlyCapTest.ASlowClockThatIsPutRightGivesNothing` and `CanStillRefuseAfterSeveralRestarts`
