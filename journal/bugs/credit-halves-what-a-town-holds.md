# Liars who earned credit at their claim need more dissenters

Status: limit

- **Found by** a model that attacked the first mends of rule version 2. 150 who were in Reykjavik for one epoch stayed verified against three honest witnesses.
- **Cause.** Credit takes 0.35 off the charge. It takes eight witnesses, not six, to hold a town against 1,350.
- **Tried.** Letting credit answer only lateness stops it. That cost 0.7 points of `late-denial` and made no arena case safer, so it was not kept. A second try cost 0.2 points with no attacker, and let two colluders refuse a town of 50 in credit. The reports are the same as when three colluders begin to stall an honest town.
- **Tests.** `Limits.LiarsWhoEarnedCreditAtTheirClaim`, `TwoWorlds.LiarsWhoEarnedCreditOrThreeWhoStallATown`.

## Under version 3

The above is about version 2, whose tests are gone.
Three witnesses who time each other now hold their town against 150 movers (`Movers.AreRefusedByThreeWitnesses`). Three who drew no pair with each other are strays, and do not.
No rule can tell: `TwoWorlds.ThreeWhoStallATownInAFaultOrThreeWhoAreLeftBehind` gives two worlds with the same reports, and no liar of either is proven. A full voice for such strays refused the movers, and cost 0.2 to 0.5 points of the honest.
[accuracy.md](../../docs/accuracy.md#what-no-rule-can-tell) states the limit.
