# Evenly spread colluders get much of eight countries refused by report alone

Status: open

- **Found by a model.** 15% left the honest of eight European countries out of their reports, and 84.2% of all the honest were verified. Version 3 has 90.5%.
- **Cause.** Those silences made each victim seem late and shifted, so it got the blame for its town's dispute. They also counted as its own breaks, and as its town's doubt.
- **Mended in part,** to 90.9%. A watched cohort is not blamed the more for a shift of under a fifth, and outsiders can prove its steady seats whatever their signs.
- **Left.** Towns such as Warsaw, which outsiders prove only weakly once the colluders among them are silent. The victims are fewer than can collude, so their number does not show who lies.
- **Test.** `Slander.ByEvenlySpreadColludersDoesNotRefuseTheEdgeOfEurope`
