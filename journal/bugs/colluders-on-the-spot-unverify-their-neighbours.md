# Escorts keep an honest newcomer out

Status: limit

- **Found by** a model that replayed the tests of version 2 under version 3.
- **Cause.** Their far newcomers get all the town's newcomers doubted, and one that most of the town finds slow is refused whatever other towns say.

## Why it is a limit

In another world those who find it slow are honest, and it is far away. The eight relays of the other towns are then its escorts, and under a tenth of the roster collude.
That does not hold where more can place it than can collude, for which we have no failing case.
`TwoWorlds.ASlanderedNewcomerOrAFarOneWithEscortsAllAround` gives both worlds, and [accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.
