# A remote town waits for as long as a launch stays thin

Status: open

- **It came with** [the mend for floods in a thin first epoch](a-thin-first-epoch-seats-liars.md). A model found it.
- **How it shows.** With a random quarter down in each hour, 192 honest relays still waited in epoch 29. Of those who were up, 94.4 to 95.7% were verified, where 98.7% were before.
- **Cause.** Each founder is missed for a day, but one report starts that day anew. Waiting also stops the count toward a seat.
- **Tried.** Nothing. It ends with the first epoch that is not thin.
- **Test.** `Launch.ThatStaysThinKeepsARemoteTownWaitingForADayAtMost` is expected to fail.
