# A dismissed town stays unverified after its routes are mended

Status: fixed

- **Found by** a model that checked changed tests, in the rule's unit tests and not on real nodes. The test of [a day's detour](a-days-detour-loses-a-country.md) had gained a calm epoch before the fault, and one more after it. It fails without either.
- **How it showed.** With no liar at all, none of 20 founders whose routes were slow from the start was verified in the 30 epochs after. With credit, all were from the second epoch on.
- **Cause.** Only witnesses who had credit get their standing back, and that takes an epoch. Nobody is left to prove the others.
- **Tried.** Never dismissing an undisputed town [kept squatters](contradicted-squatters-are-never-dismissed.md), who give the same reports until they become punctual.
- **Tests.** `Dismissal.OfAnUndisputedTownWithoutCreditEndsToo`, which is the first form with eight epochs to recover, and `Dismissal.OfAnUndisputedTownCostsNoEpochAfterTheFault`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. A town's last witnesses are never dismissed. `LongFault.FromTheFirstEpochOnCostsNoEpochOnceItIsMended` shows it.
