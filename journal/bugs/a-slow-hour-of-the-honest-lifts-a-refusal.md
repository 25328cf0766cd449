# Refused movers came back when their accusers became slow

Status: fixed

- **Found by a model.** The test of the first property showed it in half of its worlds.
- **Cause.** Dissent was remembered only while witnesses were missing.
- **Fix, in version 4.** A standing says whether its witness accused anybody. That word stands while it is missing or slow.
- **Test.** `FaultsAdmitNobody.ThatTakeAwayWitnessesReportsOrSpeed`
