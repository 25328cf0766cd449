# A lying witness that answers only its friends is never dismissed

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** It was still a witness after 30 epochs.
- **Cause.** It is `offline`, which costs nothing, as for a region that is cut off.
- **Tried.** Counting the epoch as too slow, if the relay files reports and its town has believed witnesses. That dismisses the test's liar, and moves no figure of three `late` families.
  It was not kept, since the liar need only file nothing, while an honest relay behind a bad firewall would lose its standing. The liar is not verified and has no voice meanwhile, and an outage [does not let it in](an-outage-opens-a-town.md). Dismissal for all silence would lose remote countries for good.
- **Tests.** `Limits.AWitnessThatAnswersOnlyItsFriend`.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.TwoWhoAreCutOffOrTwoWhoAnswerOnlyEachOther` gives two worlds with the same reports, and no liar of either is proven. Both are `offline`, have no voice, and stay witnesses.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

A witness that has been offline for 168 epochs is a newcomer again, if a cohort too large to collude proves its town. Elsewhere it keeps its standing, or the place could be lost for good.
The test is `Silence.OfAWeekEndsTheStandingOfAWitnessWhoseTownIsProved`.
