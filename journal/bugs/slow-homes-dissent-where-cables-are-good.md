# Slow homes get their town refused where long routes are good

Status: fixed

- **Found by** a model that attacked the first mends of rule version 2. Four lines of 18 ms got 36 relays in Sydney refused. No release had this.
- **Cause.** Long routes showed no line, so the homes could not blame theirs.
- **Fix.** Half of the slowest line is always allowed. Homes of over 22 ms can still dissent there, where version 1 excused up to 30. Liars under 22.5 ms from a witness that no neighbour gauges can escape its dissent.
- **Tests.** `Line.OfSlowHomesThatGoodCablesHideDoesNotGetTheirTownRefused`. The script that found it failed before, and now passes.
