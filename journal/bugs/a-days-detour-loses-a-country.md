# A day of slow routes abroad took a remote country away for good

Status: fixed

- **Found by** a model that attacked rule version 2. Reykjavik's routes took 130 ms more for 26 hours.
- **Cause.** All its witnesses were dismissed, and nobody was left to prove them.
- **Fix.** Members of a cohort that its own towns did not dispute, and who had credit, get their standing back when they are punctual again, unless a witness of the town is proven. Never dismissing them [kept squatters](contradicted-squatters-are-never-dismissed.md).
- **Cost.** Dismissed liars in an unproven town can come back from a better host. They could always keep their standing by going offline.
- **Left.** [A town without credit is still lost](dismissed-town-stays-unverified.md), and one with it returns an epoch late.
- **Test.** `Dismissal.OfAnUndisputedTownEndsWhenItsRoutesAbroadAreMended`, which replaces a test that they were never dismissed.
