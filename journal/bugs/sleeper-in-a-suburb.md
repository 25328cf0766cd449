# A sleeper just outside a dismissed town is verified

Status: fixed

- **Found by** a model that tested the mend for [a sleeper](one-sleeper-keeps-a-dismissed-town.md). A founder in London claimed a point 62 km from Reykjavik, and was refused only once the witnesses were back.
- **Cause.** The dismissed stand in only within 50 km, so the place is [an empty town](empty-towns-are-anybodys.md).
- **Tried.** [A quarter of a voice within 100 km](../sides/dismissed-neighbours.patch), as witnesses have. It refused this liar, but not the same one with a claim 114 km from the town.
  And the dismissed never age while they are up. So twelve that had moved away kept four honest witnesses in the next town `contested` through all 30 epochs after a fault of five, where now they recover at once. It was undone, and `Dismissal.OfMoversDoesNotKeepTheNextTownRefused` guards that.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. A fault abroad no longer dismisses a town, so its witnesses still dissent. `LongFault.DoesNotLeaveTheSuburbsToALiarWhoSlept` shows it.
