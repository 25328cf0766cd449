# More keys outweighed a town's locals

Status: fixed

- **Found by a model,** which gave the movers of thin towns more keys. With 25, 50 and 100 for each honest local, and three fifths staying, up to 51, 77 and 84% of the movers were verified. Shuttlers reached 52% in the same way.
- **Cause.** Over 170 witnesses, a juror spoke only of the relays that it met, and most movers met none. Over 90 keys for each local, no jury sat.
- **Fix.** A town with a [rift](../rule-6-rifts.md) shares its fate at any size, and each juror there weighs 90 to 250. Witnesses who have lost three count if there are three of them.
- **Cost.** Where a few movers pad their delays in a large remote town, its honest are refused too.
- **Tests.** `Movers.GainNothingByAHundredKeysForEachLocal` and `Movers.AreMostlyRefusedThoughOnlyAnEighthOfALargeTownLeave`.
