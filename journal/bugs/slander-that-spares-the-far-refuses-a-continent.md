# Colluders who slander only near partners get a continent refused

Status: open

- **Found by a model.** 150 in North America added 30 ms to their reports within 2,400 km, and 80 to 86% of the honest were verified.
- **Cause.** A few honest witnesses whose whole region had left would report the same, and that region is about as large as the colluders can be.
- **Tried.** [A switch](../rule-4/third-switches.patch) voided a report whose overstated towns hold over 15% of the roster. It left 82% verified. At 8% it left 93%, but a crowd of movers could then silence its witnesses by boasting.
- **Test.** `Slander.ThatSparesTheFarWorldDoesNotRefuseARegion`, which is expected to fail.
- **Mended in part.** A seat is not heard against seats if the towns that it finds newly slow have over 18% of the roster (`SlanderWinsNothing.ThatSparesAllButALargeRegion`).
- **Left.** Smaller regions, and colluders who slander or leave only their own towns (`Movers.WhoLeaveEveryTownAndReportItSlowDoNotRefuseIt`, which went from 75% verified to 95%). A lower bar would let a crowd of movers silence its witnesses.
- **A cost of [another mend](scattered-movers-refuse-their-towns.md).** Four fifths of a remote town can slander the rest and stay verified (`Slander.ByMostOfARemoteTownDoesNotLeaveOnlyThemVerified`).
