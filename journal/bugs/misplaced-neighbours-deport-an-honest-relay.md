# Misplaced neighbours make an honest relay `other-country`

Status: limit

- **Found by** a model that attacked rule version 2. Four in a Dublin data centre who claimed Manchester did so to the one that claimed Dublin.
- **Cause.** They are believed, since 270 km is within what the rule accepts, and it is 0.3 ms from them.
- **Mended.** A pair that beats light does not place a relay, if most of the witness's own town find the witness that far away. No figure of `calm`, `abroad` or `lone` moved, on six seeds each.
- **Left.** Where they are most of their town, the times are nearly those of a relay in Manchester that claims Dublin. Colluders can also answer just late enough not to beat light.
- **Tests.** `Limits.AnHonestRelayBesideMisplacedOnes` holds the gain, and `Limits.AnHonestRelayBesideMisplacedOnesWhoAreMostOfTheirTown` shows the rest.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.FourWhoClaimTheTownAcrossABorderOrOneWhoDoes` gives two worlds with the same reports, and no liar of either is proven. The one is `other-country`. `Country.IsNotRuledOutByMisplacedNeighbours` holds the gain where the misplaced are few.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
