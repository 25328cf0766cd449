# An honest crowd of founders in a lonely town is refused

Status: open

- **Found by a model.** About one calm `everyday` world in six puts a fleet in a place like Sydney, and loses up to 12% of the honest. Version 3 verifies them.
- **Cause.** The clause against floods asks for proof that no other town is near enough to give. It has no end.
- **Tried, and undone.** Ending it after 24 epochs. A model that tested this had 1,350 founders in Frankfurt claim Mauritius, and all were verified from epoch 24, since waiting costs liars nothing.
- **Tried.** Sparing a crowd that its region finds on time let floods of Panama in. [The attempts](../rule-4-founders-again.md) have the figures.
- **Tests.** `Founders.WhoCrowdAnUnwatchedTownAreVerified` is expected to fail. `Founders.WhoFloodAnUnwatchedTownGainNothingByWaiting` guards against that mend.
