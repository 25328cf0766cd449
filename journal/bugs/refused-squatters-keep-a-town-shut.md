# Refused liars keep a town shut for good

Status: limit

- **Found by** a model that replayed the tests of version 2 under version 3. Version 2 [had mended it](contradicted-squatters-are-never-dismissed.md).
- **Cause.** The honest witness is a stray, with nobody believed to vote for it. And the liars are dismissed only once their town has a verified seat.

## Why it is a limit

Squatters who are evenly late give the reports of an honest town whose cable is slow. A rule that dismissed them would hand that town to one liar at a hub, as a trial did.
The first test's squatters were unevenly late, which a rule could notice. But they need only add delay to hide that.
`TwoWorlds.LateSquattersOrATownWhoseCableStaysSlow` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
