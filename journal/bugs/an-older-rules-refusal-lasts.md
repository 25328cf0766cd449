# A provider that version 2 refused stays refused, though version 4 would verify it

Status: open

- **Found by a model.** 25 founders 18 ms from the rest of Madrid were refused for 52 epochs after the switch, and lost their standing.
- **Cause.** They are carried over as movers without seats, so they are held to what a newcomer must show.
- **Tried.** Nothing, for lack of time. A trial as founders would also be open to the movers whom version 2 caught.
- **Test.** `Founders.WhomAnOlderRuleRefusedAreVerifiedIfNewOnesWouldBe`, which is expected to fail.
