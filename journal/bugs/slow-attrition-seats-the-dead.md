# A slow decline stopped the log for good

Status: fixed

- **Found** by a model that tested release 0.4.0, and again on 0.5.0. It stopped one node of 20 in each term, and left their relays listed.
- **What happened.** From a quarter lost, each committee had dead seats. At half, one stalled. No restart was possible, and the log could no longer record that the dead were unlisted.
- **Cause.** Only unlisting lowered the number of places.
- **Fix.** From version 6 on, [the places of the long silent lapse](../lapsing-places.md). That follows a net loss of 0.35% a day for ever.
- **Left.** The first script loses 5% in two epochs, and still stalls the log. [No safe rule follows that](a-decline-looks-like-censorship.md).
- **Tests.** `Lapses.FollowANetworkThatDriftsDownToAThird` and `Version6.IsTheFirstToLetTheSilentsPlacesLapse`. Each also plays version 5, which fails.
