# Liars with standing take towns that have no honest witness

Status: open
Known issue: Far liars are verified | They are founders or movers, and claim a town with no honest witness | Arena/BuiltIn.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** `empty` accepts up to 58% of the false claims, `late-empty` 27%, and `feint` 6%.
- **Why it is no limit.** For a remote town [no rule can tell](empty-towns-are-anybodys.md). That has not been shown for these cases, where other towns may be near enough.
- **Test.** `Arena/BuiltIn.IsAsAccurateAsPromisedButForKnownBugs`.

## Under version 4

A flood of one lonely town is refused (`Founders.WhoFloodAnUnwatchedTownAreRefused`), and the alarm sounds sooner. Smaller groups still pass, and so does a flood that claims several towns. [The attempts](../rule-4-founders.md) have the figures.
