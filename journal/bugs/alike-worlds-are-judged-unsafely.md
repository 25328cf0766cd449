# Where two worlds look alike, the rule often verifies

Status: open

- **Found by a model.** A whole country that moves, towns that prove each other, rehearsed moves, a flood behind scattered dissent and a host that only friends timed all pass.
- **Cause.** Each has an honest twin, but verifying is a choice.
- **Tried.** Only for towns that prove each other. Barring the small towns around every disputed cohort of over 1.5% of the roster costs [5 to 8 points of the honest](../rule-4-founders-last.md), so only a dominant crowd loses their proof.
  The cost of refusing has not been measured for the other pairs.
- **Test.** Eight tests of `TwoWorlds`
- **New with [the mend for mistaken claims](mistaken-claims-refuse-a-country-in-a-fault.md).** Movers who always answered their town's only honest witness 9 ms late can feign a fault past it (`Movers.WhoPaddedTowardTheOnlyHonestWitnessDoNotSilenceItByAFeignedFault`).
