# Liars who earned credit at their claim need more dissenters

Status: fixed
- **Found by** a model that attacked the first mends of rule version 2. 150 who were in Reykjavik for one epoch stayed verified against three honest witnesses.
- **Cause.** Credit takes 0.35 off the charge. It takes eight witnesses, not six, to hold a town against 1,350.
- **Tried.** Letting credit answer only lateness stops it. That cost 0.7 points of `late-denial` and made no arena case safer, so it was not kept. A second try cost 0.2 points with no attacker, and let two colluders refuse a town of 50 in credit. The reports are the same as when three colluders begin to stall an honest town.
- **Tests.** `Limits.LiarsWhoEarnedCreditAtTheirClaim`, `TwoWorlds.LiarsWhoEarnedCreditOrThreeWhoStallATown`.

## Under version 3

The above is about version 2, whose tests are gone.
Three witnesses now hold their town against 150 movers (`Movers.AreRefusedByThreeWitnesses`). They do not if the movers also answer other countries 25 ms later, and nor do five against 1,300.
The rule then sees a fault of the whole country, though the witnesses' own times abroad have not changed.
This was once called a limit, since the three might be stalling an honest town. But the rule lets them refuse it without a fault, so it accepts the movers only where more speaks against them.
A full voice for witnesses outside any cohort refused the movers, and cost 0.2 to 0.5 points of the honest.

## The mend

A witness whom the fault spares dissents with a full voice, even outside any cohort. Five against 1,300 were not tried again. [Its cost](../rule-3-last-mends.md) is recorded with the others.
