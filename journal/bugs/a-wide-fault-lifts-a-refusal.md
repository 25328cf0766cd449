# Congestion or an even split lifts a flood's refusal

Status: fixed

- **Known from the project's own records.** With a seventh of the relays 20 ms slow, 30% of floods' claims were accepted.
- **Cause.** The fault's strays used up the ceiling, and raised every town's allowance for dissent.
- **Fix.** Those in credit do neither against a side in debt. A first mend ignored the ceiling for such sides, and a second model ratcheted refusal past it. They now fit under it, apart from strays. [rule-2.md](../rule-2.md) has the cost. [A new flood](a-new-flood-passes-in-congestion.md) still passes.
- **Tests.** `Outage.ByMildCongestionNeverLiftsAFloodsRefusal` and `Outage.ThatSplitsTheNetworkEvenlyLiftsNoRefusal`. Both fail under version 1. The ratchet has only its finder's script, which now passes.
- **A second model checked** the test that replaced `Outage.ThatLiftsARefusalDoesSoOnlyWhileItLasts`. `OfAFloodsFewDissentersNeverLiftsItsRefusal` demands more, but had three dissenters where the old one had two. It has two again, and passes.
