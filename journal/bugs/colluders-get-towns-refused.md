# Colluders get honest towns refused

Status: limit

- **Known from the project's own records.** It is why `thin`, `flood`, `spread` and `denial` often verify under 95%. Neighbours can also slander a single relay.
- **Cause.** Where no other town can tell, both parties to a dispute are refused.
- **Tried.** Letting clear proof override dissent, seniority by streaks and sooner dismissal of laggards each gained under a point, and most were less safe. Version 2 makes this about a point worse, for its safety. The test shows that the same reports come from a flood.
- **Tests.** `TwoWorlds.EitherPartyToADisputeInARemoteTown`, and the arena's cases.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.EitherPartyToADisputeInARemoteTown` gives two worlds with the same reports, and no liar of either is proven. Both parties are refused.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
