# A relaunch forgot who was verified

Status: fixed

**Found by** a model that reviewed the design.

**How it showed.** By reading: in the first epoch after a relaunch, absent witnesses guarded no town. The effect on verdicts was
not run.

**Cause.** `verified_since` was cleared, since epochs count from 0 again.

**Fix.** It becomes epoch 0 for those that had one.

**Tests.** `ThoseThatWereVerifiedStillAreAndSomebodyMustBeAWitness`.
