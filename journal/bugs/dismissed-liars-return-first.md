# Dismissed liars regain their standing from abroad, before the honest

Status: fixed

- **Found by** a model that tested the mend for [two who stay slow](dismissed-stand-in-against-their-own-town.md), which caused it. Colluders who moved from Reykjavik to London were `supported` until an hour after the cable was mended.
- **Cause.** Whoever is punctual first returns in credit, and the dismissed do not count against a side in credit.
- **Tried.** Returning without credit was the rule before. It refused these liars, but let two slow relays keep their town refused without end, with no attacker. It also left liars the same result by going offline for the fault, which keeps their credit. So that bug was worse, and its mend stays.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. A fault abroad no longer dismisses a town, and its witnesses find the movers newly slow. `LongFault.DoesNotLeaveTheTownToThoseWhoMoveAway` shows it.
