# A provider that version 2 refused stayed refused, though version 4 would verify it

Status: fixed

- **Found by a model.** 25 founders 18 ms from the rest of Madrid were refused for 52 epochs after the switch, and lost their standing.
- **Cause.** They are carried over as movers without seats, so they are held to what a newcomer must show. Only a verified epoch ended that.
- **Fix.** `release_older_refusals` makes such a relay a refused founder once it wins its vote, is not late, and has met seven seats of its town, none of which finds it over 30 ms away.
  A trial for all would be open to the movers whom version 2 caught. One of those may meet only its escorts, so nobody is released while the town's carried-over relays together have unusually many such pairs, or its witnesses are missing.
- **Cost.** A caught mover whose host is within 30 ms of the town, and whom escorts vote in, gets a founder's trial. A provider over 30 ms from its town looks like a caught mover, and is still held to a newcomer's proof. So is one in a town of under seven seats.
- **Tests.** `Founders.WhomAnOlderRuleRefusedAreVerifiedIfNewOnesWouldBe` fails without the fix. `Movers.WhomAnOlderRuleCaughtGetNoTrialAsFounders` guards the other side.
