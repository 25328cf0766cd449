# While the honest had a slow uplink, three colluders verified 300 far newcomers

Status: fixed

- **Found by a model.** Reykjavik's 20 honest witnesses gained 20 ms.
- **Cause.** They had left, and so had no say. They were not missing either, so the three were the whole vote.
- **Fix.** While a third of a town's seats are up and have lost their say, a newcomer needs the vote of other towns.
- **Cost.** None measured. A fault of over a day still costs the honest their seats, and [leaves the town to the rest](thinly-watched-towns-are-taken.md).
- **Test.** `FaultsAdmitNobody.ThatSlowTheHonestWitnessesOfATown`
