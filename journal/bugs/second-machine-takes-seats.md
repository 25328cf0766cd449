# A second machine takes seats from a running node at a handover

Status: fixed

- **Found by** a model, on real nodes. After a change of committee a second machine held about half of its node's seats. Stopping three such machines paused the log.
- **Cause.** A key without a seat has one slot and no reclaim, so the two stores took its ticket in turns. Whichever had it when the key was drawn kept it.
- **Fix.** A store that has just lost a ticket draws at once, and the store that took it yields. At first that one yielded to anybody, and a model found that two new disks then took turns for good. So any ticket but the loser's now repeats 16 bits of the named one. Marking the loser's came first, and a model showed on real nodes that it failed a loser of the last release. Any other store that lacks it draws late. A key gets its ranks an epoch before its seat, so the loser always has that epoch. Both facts are stored with the seal. A clone that gives way now does so for its keys without seats too.
- **Not chosen.** Three ranks for every key need three times the slots, which changes how blocks are cut into pieces, and would have left version 3 unmended.
- **Cost.** A new disk draws for its keys without seats just before the close, and no longer at once. The same block holds them.
- **What remains.** A second machine of an older release still defends what it takes. So does [a fresh image of a node that has no seat](clone-of-a-seatless-node-takes-its-seat.md).
- **Tests.** `Tickets.StayWithARunningNodeAtEveryHandoverWheneverASecondMachineStarts`, `...WhenTheMachineThatItReplacedReturns`, and `StayWithANewDiskThoughASecondMachineStartsJustAfterItHasTakenThem`.
