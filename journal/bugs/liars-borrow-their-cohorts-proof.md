# Far liars borrowed the proof of an honest cohort

Status: fixed

- **Found by** a model that attacked rule version 2. Truthful friends in a town nearby joined 150 liars to the cohorts of six cities, and 149 were verified.
- **Cause.** A disputed side was charged with its whole cohort's proof and lateness.
- **Fix.** It is cut off and answers with its own pairs. The rest of the cohort can prove it only if that is proven. Cutting it before any proof let lying towns prove each other, and was dropped.
- **Cost.** Up to 0.3 points verified in a family, not measured alone. **Test.** `Proof.OfACohortIsNotLentToItsDisputedSide`.
