# Colluders fill a small anchor, and choose its middle

Status: fixed
- **Found by** a model that tested the mend for [the anchor's edge](anchor-outpost-silences-a-town.md). Release 0.2.0 does the same. On real times, 1,270 liars in Ashburn took Guatemala City from 60 witnesses, through Mexico City's 200.
- **Cause.** An anchor is too large to be all colluders, but they can be 88% of it. Its middle is then theirs, and their [chain of claims](chain-of-claims-joins-the-anchor.md) is its core.
- **Mended in part.** The core must itself be over 17% of the roster. Both of the script that found its pass, and `Dodging.ByBecomingTheMiddleOfAnAnchorGainsNothing` shows it. Ten seeds of each family of the arena did not change.
- **Left.** A middle within 700 km of both the honest group and the links. We built that variant, and it passes through `study` too.
- **Tried, and undone.** [No core for an anchor of under 30%](../sides/no-core-under-30.patch). The links still slandered the town's witnesses until they were dismissed, and the liars passed after that. It also let a flood in during congestion, and verified 0.3 points fewer.

## Under version 3

The above is about version 2, whose tests are gone.
A disputed side of an anchor now needs proof of its own, which `Dodging.ByAChainOfClaimsFromTheLargestTownGainsNothing` holds. Colluders who fill a small anchor can still give that proof.
Any other cohort is judged whole, so a side also hides in a larger crowd nearby, or in the honest cohort that escorts join it to. Trying every side cost 0.1 points of the honest.
The tests are `Dodging.ByJoiningHonestRelaysUntilTheyAreMoreThanCanColludeGainsNothing`, `Dodging.ByALargerCrowdInAnEmptyPlaceNearbyGainsNothing` and `Flood.CannotBorrowTheProofOfTheTownThatItJoins`.

## The mend

An anchor's core must be a fifth of the roster. A disputed cohort is hardly heard on who is late. In a group in doubt, no proof saves a founder that both its town and others find slow. All three tests pass. Colluders can still be three quarters of a core, and nobody has attacked the new bound. [Its cost](../rule-3-last-mends.md) is recorded with the others.
