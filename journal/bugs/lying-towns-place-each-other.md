# Movers kept a bearing, and so were never challenged

Status: fixed

- **Found by a model.** In one world of five, 23% of the movers from thin towns were verified: friends in Rome, Arezzo and Battipaglia gave each other's movers a bearing. Up to 23% of the shuttlers passed likewise, or on a host whose routes beat the curve.
- **Cause.** Any town could place a relay, and a bearing of 400 overruled every local, however far it had fallen.
- **Fix.** Towns on which a jury sits have no vote on each other within 300 km. No bearing counts that is under three fifths of the usual one. Nor does that of a relay which has lost 30% of its town, and is later than its town with the others.
- **Tried.** No vote at any distance: a seventh who fall silent then get four fifths of Europe's edge refused. So towns over 300 km apart can still place each other, if too few honest towns are as near.
- **Tests.** `Movers.AreNotPlacedByFriendsInTheNextTownsWhoseLocalsObjectToo` and `Movers.AreNotPlacedByQuickRoutesOnceTheirTownHasLostThem`.
