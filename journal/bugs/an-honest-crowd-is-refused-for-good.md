# An honest crowd of founders in a lonely town is refused

Status: open

- **Found by a model.** About one calm `everyday` world in six puts a fleet in a place like Sydney, and loses up to 12% of the honest. Version 3 verifies them.
- **Cause.** The clause against floods asks for proof that no other town is near enough to give. It had no end.
- **Mended in part.** It now ends after 24 epochs.
- **Cost.** A lying flood that nobody disputes is verified after that day too. Version 3 verified it at once.
- **Tried.** Sparing a crowd that its region finds on time let floods of Panama in. [The attempts](../rule-4-founders-again.md) have the figures.
- **Test.** `Founders.WhoCrowdAnUnwatchedTownWaitForADayAtMost`
