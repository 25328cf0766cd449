# Founders at a hub take a town whose routes abroad are slow

Status: open
Known issue: Far liars take a town from its honest witnesses | They are founders at a hub, and its own routes abroad are slow, or become so | LongFault.ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood

- **Found by** a model that attacked rule version 2. On the anchors' real times, 30 liars took each of seven cities from 20 honest witnesses.
- **Cause.** Dissenters who lag behind a side are not counted, and a whole town can lag behind a hub.
- **Mended.** Against a side with no credit, a cohort must lag twice as much. The script that found it passes. That costs 0.2 points verified, and 0.7 of `thin`.
- **Left.** A town that lags even more gives the reports of far liars who dispute an honest one.
- **Tests.** `Dissent.OfATownWithSlowRoutesAbroadHoldsAgainstFoundersAtAHub` holds the gain, and `TwoWorlds.FarDissentersOrATownWhoseCableIsVerySlow` shows the rest. `Limits.ATownWhoseWitnessesAreDismissedBeforeTheyHaveCredit` shows it [after a day](one-sleeper-keeps-a-dismissed-town.md).

## Under version 3

The above is about version 2, whose tests are gone.
Where the rift is deep, both parties are now refused (`TwoWorlds.FarDissentersOrATownWhoseCableIsVerySlow`). Where it is under about 45 ms, the party that other towns find later loses, though version 2 refused both.
In the first epoch that is a limit, since a provider with a slow uplink gives the same reports (`TwoWorlds.AProviderWithASlowUplinkOrATownThatFoundersAtAHubClaim`).
A flood that sleeps until a fault can no longer refute that fault, since only seats count for seats (`LongFault.ThatSparesOneWitnessDoesNotLeaveTheTownToAFlood`).
It has not been shown to be a limit for the arena's `thin` on seed 0, where nine liars in Ohio take Costa Rica from twelve honest witnesses. Refusing both would have cost no more.

## Under version 4

That case of `thin` is now safe. In a town of under 200 that nobody watches, only dissenters who are plainly late excuse a deep rift. Liars still win against those. `Founders.AtAHubDoNotTakeATownByLookingQuickerFromAbroad` shows both. [The attempts](../rule-4-founders.md) have the figures.
