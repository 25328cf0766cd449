# A host that beats the fastest curve passes from just over 1,000 km

Status: open as part of [another](version-5-trusts-the-fastest-curve.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** A search got a third of 600 newcomers accepted.
- **Cause.** The curve is the second percentile of real routes, and not a bound.
- **Tried.** Strays who would fail with times 15% longer are rationed by town, and never promoted. The first ration refused all of them once exceeded, and a second model showed two honest homes refusing each other. It now keeps the longest verified. A still better host passes, since it looks like a home.
  Rationing at 30% changed nothing in `edge` (91.5 / 4.7, seeds 100 to 107), and the test's liars were still not all refused.
- **Tests.** `Limits.AHostThatBeatsTheFastestCurveByAFifth`. `Newcomers.OnAHostThatJustBeatsTheFastestCurveAreRationed` holds the gain.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.HomeLinesOrAHostThatBeatsTheFastestCurve` gives two worlds with the same reports, and no liar of either is proven. They are verified. Those who only just pass are rationed, in `Newcomers.OnAHostThatJustBeatsTheFastestCurveAreFew`.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
