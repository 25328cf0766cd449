# A colluding leader pauses the log again by leaving reclaims out

Status: fixed

- **Found by** a model, by reading. No release had the fault.
- **How it showed.** More than f seats start on new disks, and the log pauses. The old disks come back and reclaim their seats. A colluding leader proposes a block without those reclaims, and the next epoch pauses too.
- **Cause.** The other members had listed before the reclaims came, so fewer than f + 1 of the leader's lists named them, and the block was valid.
- **Fix.** Such a block needs the votes of the stores that came back. [They now hold those back](../tickets.md#ranks), unless it is notarized already. No sealed byte changed.
- **Tests.** `LostTickets.ThatComeBackCannotBeLeftOutByAColludingLeader`, which paused in six seeds of six before.
- **What remains** is a limit. Once the seats that are back make a quorum with the colluders, that quorum can decide before the others have said anything.
