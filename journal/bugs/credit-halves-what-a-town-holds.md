# Liars who earned credit at their claim need more dissenters

Status: fixed

- **Found by** a model that attacked the first mends of rule version 2. 150 who were in Reykjavik for one epoch stayed verified against three honest witnesses.
- **Cause.** Credit takes 0.35 off the charge. It takes eight witnesses, not six, to hold a town against 1,350.
- **Tried.** Letting credit answer only lateness stops it. That cost 0.7 points of `late-denial` and made no arena case safer, so it was not kept. A second try cost 0.2 points with no attacker, and let two colluders refuse a town of 50 in credit. The reports are the same as when three colluders begin to stall an honest town.
- **Tests.** `Limits.LiarsWhoEarnedCreditAtTheirClaim`, `TwoWorlds.LiarsWhoEarnedCreditOrThreeWhoStallATown`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. A pair that has become slow now counts for more than one that always was. `Movers.AreRefusedByThreeWitnesses` shows it.
