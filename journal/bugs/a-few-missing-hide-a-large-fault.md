# A few missing reports hid the fault of a large country

Status: fixed

- **Found by** a model, in a calm wild world of 80 epochs. One of them verified 62%.
- **Cause.** A fault counted only with nobody missing, since the missing might have refuted it. By chance 30 of Germany's 549 witnesses had no report.
- **Fix.** A delay that more relays show than can collude is not feigned.
- **Tests.** `Fault.OfMoreThanCanColludeCostsNoVerdictsThoughSomeAreDown`.
