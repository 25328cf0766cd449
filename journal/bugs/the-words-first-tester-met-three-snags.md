# The operator's word was not always offered, and cost an epoch or a second word

Status: fixed

- **Found** on real nodes at hourly epochs, by a model that followed the manual for [`--lost-before-close`](../operators-word.md) before its release.
- **`status` did not offer it** to a node without a seat while the log waited for dead seats, though a restart needed that node's voice. The advice was dropped whenever the node could not tell the cause. It now comes a minute into any stall.
- **The heirs' timely reports were refused,** so the stalled epoch had no verdict. Members left new disks' reports out, [to spare old disks](old-disks-lose-their-tickets-to-their-spares.md). But a report that does not pledge no longer outdates a store, so from version 6 on they are saved. Under version 5 that epoch stays incomplete.
- **Posted reports made the log stall again,** two epochs after the word. A node renewed its ticket as soon as it saw one, so the block named a ticket of the disk that was lost later. It now renews just before the close, as seats do. That alone left 150 s in which a loss did the same, so an heir also inherits such a renewal.
- **Tests.** `LostDisks.AreOfferedTheWordThoughTheLogWaitsForDeadSeats`, `LostDisks.OfHalfTheRelaysStopTheLogOnlyUntilEnoughOperatorsVouch`, `OutsideProbers.MakeANodeRenewItsTicketOnlyJustBeforeTheClose` and `OutsideProbers.CostTheHeirsOfLostDisksNoSecondWord`.
