# Where two worlds look alike, the rule often verifies

Status: open

- **Found by a model.** A whole country that moves, towns that prove each other, rehearsed moves, a flood behind scattered dissent and a host that only friends timed all pass.
- **Cause.** Each has an honest twin, but verifying is a choice.
- **Tried.** Nothing yet. The cost of refusing has not been measured.
- **Test.** Nine tests of `TwoWorlds`
- **New with [the mend for mistaken claims](mistaken-claims-refuse-a-country-in-a-fault.md).** Movers who always answered their town's only honest witness 9 ms late can feign a fault past it (`Movers.WhoPaddedTowardTheOnlyHonestWitnessDoNotSilenceItByAFeignedFault`).
