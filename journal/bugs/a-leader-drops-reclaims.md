# A colluding leader pauses the log again by leaving reclaims out

Status: fixed

- **Found by** a model, by reading. No release had the fault.
- **How it showed.** More than f seats start on new disks, and the log pauses. The old disks come back and reclaim their seats. A colluding leader proposes a block without those reclaims, and the next epoch pauses too.
- **Cause.** The other members had listed before the reclaims came, so fewer than f + 1 of the leader's lists named them, and the block was valid.
- **Fix.** Such a block needs the votes of the stores that came back. [They now hold those back](../tickets.md#ranks), unless it is notarized already. No sealed byte changed.
- **Tests.** `LostTickets.ThatComeBackCannotBeLeftOutByAColludingLeader`, which paused in six seeds of six before.
- **What remains** is a limit. Once the seats that are back make a quorum with the colluders, that quorum can decide before the others have said anything.
  Such a seat stays with its new disk, and if that is gone it abstains for an epoch. Tickets are not the cause:
  1. A lost disk may never return, so any design must at some point let a new one vote for the seat. Otherwise f + 1 losses in a term, however far apart, stop the log.
  2. The old disk can come back just after that point, wherever it lies.
  3. The old disk, and every node that it hears, then cannot tell a new disk that is gone from one that is cut off with f honest seats and f colluders. That side is a quorum, so a vote of the old disk could fork the log.

  `LostTickets.OfAnOldDiskThatComesBackTooLateMayBeSealingElsewhere` plays that second world, in which the other side does seal.
