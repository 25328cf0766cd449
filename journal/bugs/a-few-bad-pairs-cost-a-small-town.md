# A few bad pairs cost a small remote town its verdicts

Status: fixed

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** Two witnesses whose only pair is not quick are both strays, so nobody there is believed. And four who lose each other's probes object to the whole group, which no other town can prove.
- **Mended** for the two witnesses, in `SlowLines.OfANeighbourDoNotUnseatALoneWitness`.

## Why the four are a limit

In another world three of the four have moved away, and ignore the fourth. The rest of the town are their escorts.
`TwoWorlds.FourWhoCannotReachEachOtherOrThreeMoversWhoShunTheLastWitness` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
The rest of the town are now verified, since each objector finds all of them quick.
