# A cut between two providers got their whole town refused

Status: fixed

- **Found by a model.** 242 of New York's 248 were refused, of whom 141 had no bad pair. Version 3 lost none.
- **Cause.** Once a fifth of a town had broken pairs, all of it needed outsiders, and the next town did not count as one.
- **Fix.** That clause is gone. The same workload now loses at most 4 of 278 bystanders, and verifies 97.8%.
- **Cost.** The two providers themselves are still refused while the cut lasts, unlike under version 3. One of them could be movers who ignore the other, with escorts in the next town.
- **Test.** `HarmIsInProportion.ToACutBetweenTwoProvidersWhereOnlyTheirCountryVouches`
