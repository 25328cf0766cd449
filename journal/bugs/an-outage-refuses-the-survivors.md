# An outage of a few machines can cost the rest of a remote town a day

Status: open

- **It came with** [the mend for movers who leave during an outage](movers-leave-during-an-outage.md). Version 3 verifies both the survivors and those movers.
- **Found by** a model that read the changed tests: one that had passed was eased to let it by. Its old demand is back, as an expected failure.
- **Cause.** The survivors' reports are those of movers who waited for the honest to be down. The rule refuses both if four or more seats at several sites are missing, and no other town proves the rest.
- **Test.** `Outage.OfMostOfATownKeepsTheLivingRefusedForADayAtMost`.
- **Why the mend stays.** Both worlds give the same reports for as long as the outage lasts (`TwoWorlds.TheSurvivorsOfATownOrMoversWhoLeaveDuringItsOutage`). So every hour taken off the survivors' wait is given to the movers.
