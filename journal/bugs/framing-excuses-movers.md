# Movers were excused if their friends stalled those who stayed

Status: fixed

- **Found by a model.** It was found by reading. A third of the movers stayed verified.
- **Cause.** Blame went to the party with more slower pairs abroad, even if colluders could make that many.
- **Fix, in version 4.** Where other towns would not have seen a party leave, the first 30% do not excuse it.
- **Test.** `SlanderWinsNothing.ThatFramesThoseWhoStay`
- **Cost.** About a point of the honest in `late-movers` and `shunning`, on tuning seeds.
