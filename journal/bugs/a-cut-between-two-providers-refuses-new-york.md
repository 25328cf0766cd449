# A cut between two providers got their whole town refused

Status: open

- **Found by a model.** 242 of New York's 248 were refused, of whom 141 had no bad pair. Version 3 lost none.
- **Cause.** Once a fifth of a town had broken pairs, all of it needed outsiders, and the next town did not count as one.
- **Mended in part.** That clause is gone. The same workload now loses at most 4 of 278 bystanders, and verifies 97.8%.
- **Left.** The two providers themselves are still refused while the cut lasts, unlike under version 3. One of them could be movers who ignore the other, with escorts in the next town. So are the bystanders, if the town is most of its country.
- **Tests.** `Peering.ThatIsCutCostsNeitherProviderNorATownThatIsMostOfItsCountry`, which is expected to fail, and `HarmIsInProportion.ToACutBetweenTwoProvidersWhereOnlyTheirCountryVouches`
