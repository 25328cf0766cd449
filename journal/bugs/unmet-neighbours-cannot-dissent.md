# Founders get in by avoiding their neighbours

Status: fixed

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** Only a witness that has timed a cohort can dissent from it. Liars avoid that by sleeping until an outage, by going offline when they draw an honest neighbour, or by an address family that the honest lack.
- **Tests.** `OutageOfATown.DoesNotHandItToLiarsWhoSleptUntilThen`, `OutageOfATown.AfterASlowSpellDoesNotHandItToLiarsWhoSlept`, `Outage.OfAWholeTownDoesNotHandItToOneWhomItKeptOut`, `OutageOfTheOnlyWitness.DoesNotHandItsTownToItsRival`, `OutageOfTheOnlyWitness.DoesNotHandItsTownToOneWhoSlept`, `Dodging.ByChoosingWhoAsksGainsNothing`, `Dodging.ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing`, `Family.ThatTheHonestOfThePlaceLackGainsNothing`.
- **Mended.** Against relays without seats, a neighbour now dissents if its cohort has timed none of them. So do the neighbours who have gone quiet, if they are at least as many as those of the relays who were up in the last epoch. Counting them all let a larger crowd sleep its way in.
