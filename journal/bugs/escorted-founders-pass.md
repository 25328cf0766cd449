# Founders with real machines at their claim pass

Status: open
Known issue: Far liars are verified | They are founders, and colluders also have real machines at the claim | Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** `escorted` accepts up to 68% of the false claims.
- **Why it is no limit.** For a host just over 1,000 km from a remote town [no rule can tell](escorts-vouch-for-far-machines.md). That has not been shown for farther hosts.
- **Test.** `Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs`.

## Under version 4

Five ways to hold escorted founders to more were tried. Each cost about as many of the honest as it refused liars, or more. [The attempts](../rule-4-founders.md) have the figures.

Hearing each party of objectors alone [is a patch](../rule-4-founders/parties.patch) (`Founders.WithEscortsCannotBorrowTheProofOfThoseWhomTheyAccuse`). In [24 escorted launches](../rule-4-founders-last.md) that took the accepted share from 67% to 60%, for 0.16 points of the honest. It was not kept, since `preview` then misses the bounds of two tests by one join each.
