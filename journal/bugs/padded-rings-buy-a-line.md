# Lying towns get a flood's dissenters discounted

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Found by** a model that attacked the first mends of rule version 2. 270 of 270 passed for Johannesburg against six honest witnesses.
- **Cause.** Liars in empty towns around pad their times to the honest. That showed a false line, and makes the honest lag as "proven" towns time them.
- **Tried.** The line now goes by rank, which liars cannot stack. The lag remains. Taking it only from anchors stops this script, but `empty` then accepts 20.5%, not 14.5, and 0.8 points fewer are verified. The reports are those of six liars in an honest region.
- **Tests.** `TwoWorlds.TownsThatDiscreditTheDissenters`.

## Under version 3

The above is about version 2, whose tests are gone.
The lag is a limit, by `TwoWorlds.SixLiarsOrARegionThatDiscreditsThem`. But the false line is back: a witness's line is its least time over the fastest curve, and in a flood all its near partners pad.

## Why it is a limit

With nobody colluding, the same reports come from four relays whose provider adds about 20 ms toward its whole region. Of the anchors' pairs within one town, 2.8% are as slow as theirs.
It needs a host within about 30 ms, and witnesses who have not timed each other.
`TwoWorlds.FourOnSlowRoutesOrFourAmongLiarsWhoFeignThoseRoutes` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

Not hearing unproven towns on lateness was tried, and admitted more liars. Several dissenters who have not met now count double. [The attempts](../rule-4-founders.md) have the figures.
