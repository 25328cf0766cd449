# A few bad pairs cost a small remote town its verdicts

Status: open
Known issue: A small honest town is not verified | It is remote, and its only other witness has a slow line, or a few cannot reach each other | SlowLines.OfANeighbourDoNotUnseatALoneWitness

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** Two witnesses whose only pair is not quick are both strays, so nobody there is believed. And four who lose each other's probes object to the whole group, which no other town can prove.
- **Tests.** `SlowLines.OfANeighbourDoNotUnseatALoneWitness`, `BadRoutes.AmongFourWhoReachAllButEachOtherCostNothing`.
