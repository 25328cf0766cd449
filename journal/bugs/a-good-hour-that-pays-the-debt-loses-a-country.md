# Good hours that just paid a town's debt lost a country for good

Status: fixed

- **Found by** a model that tested the mend for [one good hour](one-good-hour-loses-a-country.md). Reykjavik's cable was slow for 5 hours, good for one and slow for 26, and its 20 relays never came back.
- **Cause.** The sign of former credit lasted only while there was debt. The hour that paid the last of it left the record of a founder that was never verified.
- **Fix.** That hour gives such a witness its first credit back.
- **Test.** `Dismissal.OfAnUndisputedTownEndsThoughGoodHoursHadJustPaidItsDebt`.
