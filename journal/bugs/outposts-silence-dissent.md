# A few liars who claim a point 290 km away switch off a town's dissent

Status: fixed

- **Found by** a model that tested the verdict. 40 liars were verified, and 40 honest witnesses rejected.
- **Cause.** One pair that was not slow for its claimed distance ended all dissent from a cohort.
- **Fix.** A good time has no allowance for the route, and speaks only for its party.
- **Tests.** `Dodging.ByOutpostsThatAreAllowedALongerRouteGainsNothing`. It fails under version 1, and the script that found it now passes.
