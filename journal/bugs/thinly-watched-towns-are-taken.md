# Liars with standing take towns that have no honest witness

Status: open
Known issue: Far liars are verified | They are founders or movers, and claim a town with no honest witness | Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** `empty` accepts up to 58% of the false claims, `late-empty` 27%, and `feint` 6%.
- **Why it is no limit.** For a remote town [no rule can tell](empty-towns-are-anybodys.md). That has not been shown for these cases, where other towns may be near enough.
- **Test.** `Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs`.

## Under version 4

A flood of one lonely town is refused (`Founders.WhoFloodAnUnwatchedTownAreRefused`), and the alarm sounds sooner. Smaller groups still pass, and so does a flood that claims several towns. [The attempts](../rule-4-founders.md) have the figures.

## Empty places that prove a watched town

A model had 1,230 founders in Toronto claim Minneapolis, and 20 each claim six points 300 km around it, on routes fitted to real ones. Version 4 verified all 1,310 far claims on both seeds that were tried, and none without the six points.
Atlanta from Dallas succeeded on one seed of six.

- **Cause.** The six points proved the town, and made its dissenters seem late. A country's own provers are barred only if most of it is disputed, and the US has more honest witnesses than that.
- **Mended in part.** Where a disputed cohort's founders outnumber their region by a crowd, only an anchor proves it, and the small cohorts around are not heard on lateness (`FloodsOfFounders.AreNotProvedByTheEmptyPlacesAround`).
  A dominant flood is also no longer excused by many small towns nearby (`FloodsOfFounders.AreNotExcusedByTheNumberOfTownsNearby`). [The figures](../rule-4-founders-last.md).
- **Cost.** An honest hub of that shape can be refused at the launch by a few dissenters, for as long as they last. That cost 2 of 88 new worlds 4 and 13 points, the second with no attacker.
- **Left.** The empty points themselves are verified. So is a crowd that spreads out until it no longer outnumbers them (`Founders.AreNotProvedByEmptyPlacesThatOutnumberThem`).
