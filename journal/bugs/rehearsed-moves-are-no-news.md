# Movers who first slow their answers leave without a trace

Status: open as part of [another](version-5-verifies-movers.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** A pair's past lasts about twelve epochs, so padded times become the standard. The move is then no news, and seats get the benefit of an old quarrel however many dissent. This is the arena's `shedding`.

## Why it is a limit

With nobody colluding, the same reports come from two providers whose route goes from 14 ms to 20. Of the anchors' pairs within one town, 4.6% are that slow.
It needs a host about that near. Movers who rehearsed 160 ms were refused.
`TwoWorlds.BadPeeringThatGetsWorseOrMoversWhoRehearsed` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
