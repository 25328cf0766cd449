# The upgrade from 0.1.0 wiped a rejected witness's record

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A witness that was too slow in 28 epochs, 18 before the upgrade, was still a witness.

**Cause.** `contradictions` was not carried over.

**Fix.** It is, as that many refusals too, and such a relay keeps no streak.

**Tests.** `Format1Standing.ARejectedWitnessKeepsItsRecord`. The script that found it passes.
