# Liars pass from several hosts, or from the quickest one

Status: open
Known issue: Far liars are verified | They have several hosts, or one with a very quick route to the claim | Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** `anycast` accepts up to 18% of the false claims, `quick` 16% and `poison` 2%. None of them is proven.
- **Why it is no limit.** For a host that beats the fastest curve [no rule can tell](lucky-hosts-beat-the-model.md). It has not been shown that all of these do.
- **Test.** `Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs`.

## Under version 4

Other towns' proof counts for less for founders, and less again after a refusal. That gains little, and `anycast` founders still pass. [The attempts](../rule-4-founders.md) have the figures.
