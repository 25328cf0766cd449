# Liars at a hub get the honest dismissed as laggards

Status: fixed

- **Found by** a model that attacked the first mends of rule version 2. 60 in Frankfurt took Helsinki from 40 honest witnesses by padding only to light's time.
- **Cause.** Dissenters were measured against the side, however quick that was.
- **Fix.** A side gains nothing by being quicker than is typical. It costs about 0.1 points.
- **Tests.** `Dodging.ByLookingQuickerThanTheHonestFromAbroadGainsNothing`. It fails under version 1, and the script that found it now passes.
