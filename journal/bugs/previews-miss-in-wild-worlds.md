# A preview is wrong for over one join in ten in some wild worlds

Status: fixed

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

Both tests reach nine in ten, and are ordinary tests again. Nothing in `preview` changed: the rule leaves less to the hour's luck. [Other seeds](../../docs/preview.md#how-often-it-is-right) give 94% for usual joiners in wild worlds, and about nine in ten for joiners anywhere.
