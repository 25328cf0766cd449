# A sleeper just outside a dismissed town is verified

Status: open
Known issue: A far liar is verified until a fault ends | It is a founder that slept, and claims a point 50 to 100 km from a town whose witnesses a day of slow routes has dismissed | Dismissal.OfATownDoesNotLeaveItsSuburbsToALiarWhoSlept

- **Found by** a model that tested the mend for [a sleeper](one-sleeper-keeps-a-dismissed-town.md). A founder in London claimed a point 62 km from Reykjavik, and was refused only once the witnesses were back.
- **Cause.** The dismissed stand in only within 50 km, so the place is [an empty town](empty-towns-are-anybodys.md).
- **Not tried.** A quarter of a voice within 100 km, as witnesses have. The dismissed never age while they are up, so it could keep an honest neighbouring town refused.
