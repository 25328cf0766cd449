# A claim 160 km from the honest is beyond their word

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** Dissent is heard within a radius, though witnesses beyond it could tell. This is the arena's `aside` and `outlying`.
- **Mended in part.** Towns within 300 km now object where the rift is deep, which refuses hosts on another continent.

## Why it is a limit

The same reports come from an honest town whose route to its only neighbour takes 22 ms. Of the anchors' pairs that are 100 to 220 km apart, 6% are that slow.
`TwoWorlds.ATownOnADetourFromItsOnlyNeighbourOrFarFounders` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

Letting nearby towns object to shallower rifts was tried. It helped against this attack, and admitted more in the usual families. [The attempts](../rule-4-founders.md) have the figures.
