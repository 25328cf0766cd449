# Colluders who slander only near partners get a continent refused

Status: open

- **Found by a model.** 150 in North America added 30 ms to their reports within 2,400 km, and 80 to 86% of the honest were verified.
- **Cause.** A few honest witnesses whose whole region had left would report the same, and that region is about as large as the colluders can be.
- **Tried.** [A switch](../rule-4/third-switches.patch) voided a report whose overstated towns hold over 15% of the roster. It left 82% verified. At 8% it left 93%, but a crowd of movers could then silence its witnesses by boasting.
- **Test.** `Slander.ThatSparesTheFarWorldDoesNotRefuseARegion`, which is expected to fail.
