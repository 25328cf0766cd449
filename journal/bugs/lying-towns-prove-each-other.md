# Lying towns prove each other against honest dissent

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** Scattered liars also raise the allowance for dissent.
- **Cause.** An undisputed town gives proof, and in calm worlds 14 to 63% of the roster has no chain of proof to an anchor.
- **Tried.** Proof now takes off 3 at most, so it cannot answer lateness as well. The rest gives the reports of two honest towns with a few liars in one.
- **Tests.** `TwoWorlds.TownsThatProveEachOther`.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.SixLiarsOrTwoTownsThatProveEachOther` gives two worlds with the same reports, and no liar of either is proven. The two towns are verified.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

Asking for a chain of proof from the middle of the network was tried. It cost four points of the honest with no attacker. [The attempts](../rule-4-founders.md) have the figures.
