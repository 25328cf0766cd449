# A chain of claims pulls far liars into the anchor

Status: fixed

- **Found by** a model that tested the verdict. 15 links got 30 liars in Singapore verified in Helsinki, as `other-places`.
- **Cause.** An anchor answered no charge, and its members never dissented from each other.
- **Fix.** Sides are formed within 100 km, so that friends elsewhere cannot join liars to the honest. A disputed or late side of an anchor is cut off and charged, and takes no proof from the anchor's outlying towns. Proof takes off 3 at most. The cost: a flood can now get an outlying town such as Stockholm refused. That is about 1.3 points of `thin`, and ten in its worst case seen. Links that stay out of the anchor can still [prove the liars](lying-towns-prove-each-other.md).
- **Tests.** `Dodging.ByAChainOfClaimsIntoTheAnchorGainsNothing`. It fails under version 1, and the script that found it now passes. Long chains were not played in the arena's worlds.
