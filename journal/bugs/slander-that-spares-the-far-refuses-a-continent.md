# Colluders who slander only near partners get a continent refused

Status: open

- **Found by a model.** 150 in North America added 30 ms to their reports within 2,400 km, and 80 to 86% of the honest were verified.
- **Cause.** A few honest witnesses whose whole region had left would report the same, and that region is about as large as the colluders can be.
- **Tried.** [A switch](../rule-4/third-switches.patch) voided a report whose overstated towns hold over 15% of the roster. It left 82% verified. At 8% it left 93%, but a crowd of movers could then silence its witnesses by boasting.
- **Test.** `Slander.ThatSparesTheFarWorldDoesNotRefuseARegion`, which is expected to fail.
- **Also.** 150 who slander only their own towns there leave 92% verified. And 300 scattered seats that really move away are all refused, but leave 88%, where version 3 keeps 99.7%. That is probably the price of mutual dissent. It was not traced, for lack of time.
