# Movers who stood only on their credit proved other movers

Status: fixed

- **Found by** a separate arena: one case of liars who move away went from 1.5% accepted under version 1 to 38.
- **Cause.** Twelve liars in Brisbane were just under the bar by their credit. That made them trusted, so they proved Melbourne and Sydney, whose dissenters they then had discounted. In Riga, 260 passed with 17 dissenters, because [other towns raised the allowance](scattered-strays-buy-a-flood-its-allowance.md).
- **Fix.** A cohort gives proof only if it would stand without its credit. That case now accepts 21%, not 38. Riga still passes in two epochs of five, which is the allowance's bug.
- **Cost.** 0.02 points verified. **Test.** `Proof.IsNotGivenByThoseWhoStandOnlyOnTheirCredit`.
