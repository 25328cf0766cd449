# Two dismissed relays kept their town refused after its next fault

Status: fixed

- **Found by** a model that tested the mend for [the like](dismissed-stand-in-against-their-own-town.md). Once a fault of four hours had used up the credit of the 18 others, they were `contested` without end.
- **Cause.** The dismissed disputed every side without credit that they were slow with, for as long as they were up.
- **Fix.** One that a side in credit shows no good time ages as the absent do, and is forgotten at once if that side outnumbers the dismissed. It can still regain its standing.
- **Cost.** One that was off for a day stays forgotten too. Sleepers could take its town in that day anyway.
- **Left.** By reading, a side that the dismissed outnumber still stays refused if it loses its credit within that first day.
- **Tests.** `Dismissal.OfTwoWhoStaySlowDoesNotRefuseTheirTownAfterItsNextFault` and `Dismissal.OfMoversDoesNotRefuseTheirTownAfterAFaultADayLater`.
