# Two dismissed relays kept the rest of their town refused

Status: fixed

- **Found by** a model that tested the mend for [a sleeper](one-sleeper-keeps-a-dismissed-town.md). After a cable fault of 30 hours, two relays that stayed slow kept 18 `contested` without end.
- **Cause.** The dismissed dispute every side without credit, and the others had returned in debt.
- **Fix.** They [return in credit](one-good-hour-loses-a-country.md).
- **Test.** `Dismissal.OfTwoWhoStaySlowDoesNotKeepTheirTownRefused`.
