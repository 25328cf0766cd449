# A preview is wrong for over one join in ten in some wild worlds

Status: open

- **Found by** `Joins.HaveThePreviewedStatusInWildWorlds`: 212 of 240 joins had the previewed status, and 174 the basis. Always saying `verified` gets 204. Other seeds give 91 to 92%.
- **Cause.** A model sorted the misses. The joiner's provider has a distant carrier, or its town has few witnesses, or a dispute there begins or ends within the hour.
- **Tried.** [Five other guesses](../preview.md#the-misses-in-wild-worlds), of which none gained more than a point. With `--ping`, other seeds give 93 to 94%. These give at least 90% under the final rule, though only 214 of 240 under one of its drafts (`Joins.HaveThePreviewedStatusInWildWorldsAfterAPing`). The other figures here are from before its last mends.
- **A limit, in part.** 7 of those 240 joins get another status in a world that differs only in their providers' routes, and that gives `preview` the same input (`Joins.HaveThePreviewedStatusInWildWorlds`). The answer now says so.
- **What is left.** A guess from 15 real joins at the same place and line, an epoch earlier, had 218 right where `preview` had 213 ([patch](../preview/twins.patch)). Nine in ten is 216. So it is barely within reach of far more knowledge than the log has, but it is not shown to be impossible. So the test keeps its bounds, and is expected to fail.

## Since the rule weighs a word by the liars that it would take

The test then reached nine in ten. Nothing in `preview` changed, and the margin is thin, so other worlds may still miss.
Joiners at any place still do: `Joins.AnywhereHaveThePreviewedStatusInWildWorlds` is the expected failure.
- **Since [the mend for evenings](an-evening-refuses-the-homes.md),** `Joins.HaveThePreviewedStatusInWildWorlds` misses too, with 215 of 240.

## Under version 5

Usual joiners now pass nine in ten in wild worlds, so their test is an ordinary one. Joiners at any place, on lines of up to 20 ms, get 87 to 91%, and theirs is the expected failure. A real try an hour earlier gets 94%.
Two thirds of the misses on drawn routes are refusals that did not come. These were tried on 800 such joins, where `preview` had 89.5%:

| Change | Same status |
|---|---|
| Nine trials even where the first three fail | No gain, on 480 other joins |
| Unknown routes a quarter quicker | 89.8% |
| Every route 1 ms quicker, or 2.5 ms | 90.8%, 91.0% |
| A witness's line gauged from halfway to the typical curve | 89.5% |
| The second change, and every route 1.5 ms quicker | 91.6% |

On 560 joins with measured routes the last gave 88.0% for 87.1%, and missed 42 refusals of 401 where it had missed 26. A wrong `verified` costs a volunteer a rented machine, so none was kept.
