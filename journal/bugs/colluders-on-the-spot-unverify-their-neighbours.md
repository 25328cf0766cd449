# Colluders cost honest relays a verdict that other towns could give

Status: open
Known issue: Honest relays are not verified, though other towns can place them | Colluders who find them slow are many of their jurors, or most of their town | Flood.OfATownThatItsNeighboursProveLeavesItsHonestVerified

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** The jury's veto hears the refused too, and cost 15 of Zurich's 50. And escorts who stall a newcomer outvote the honest witnesses who find it quick.
- **Tests.** `Flood.OfATownThatItsNeighboursProveLeavesItsHonestVerified`, `Newcomers.AreNotCarriedInOrKeptOutByEscorts`.
