# Colluders in other towns raise a flood's allowance

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Found by** a model that attacked rule version 2. 630 who answered 18 ms late let 740 take Reykjavik from 50 witnesses. So did 12% of slow homes, with no helper.
- **Cause.** A side may have more dissenters, in proportion to its size, if other towns have many relays outside their largest side.
- **Mended.** The allowance is now also bounded by how many really dissent, in towns outside the anchors. Both scripts pass. That costs 0.5 points of `spread`, and up to 2 on three seeds of a separate arena. Going by real dissent in all towns cost 1.2, and made `mixed` less safe.
- **Left.** Helpers who are slow enough to dissent still raise it, and so do very slow homes and mistaken claims. The same reports come from an honest town among scattered colluders.
- **Test.** `TwoWorlds.AFloodBesideSlowLinesOrATownBesideScatteredColluders`.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.AFewWhoDisputeEveryTownOrAFloodBehindThem` gives two worlds with the same reports, and no liar of either is proven. The flood is verified.
At 92df7b7e, among 8,700 relays, 600 such helpers let 700 liars take Johannesburg from 30 honest witnesses, though not from 50.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

Taking the allowance from small unwatched towns was tried. It helped on the second generator, and did harm in wild worlds and thin launches. [The attempts](../rule-4-founders.md) have the figures.
