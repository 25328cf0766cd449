# Two extra machines can still take a few seats from a running node

Status: fixed

- **Found by** a model that tested [the mend for second machines](second-machine-takes-seats.md) on real nodes.
- **Cause.** In a term's last epoch, the loser and the third machine raced for the one slot of a replacement. If the third won, the taker reclaimed the seat.
- **Fix.** For an incoming seat, a store that has not just lost the ticket waits a minute before it draws a replacement.
- **Also.** Loser and taker knew their parts for one epoch only. On an overloaded machine the loser's ticket missed that block, and a single second machine kept its keys for good. They now remember for eight epochs, the loser only while it stays caught up (`Tickets.ComeBackToARunningNodeThoughItsFirstDrawMissesTheBlock`).
- **Also.** After a stall the epoch closes at once, so nobody waited, and the third machine took seats in four of six seeds. A store that has seen the last block give the key to another new store now waits its minute even then. If that other store was only an earlier lost disk, the seat abstains for one more epoch (`Tickets.StayWithARunningNodeBesideTwoOtherMachinesAfterAStall`).
- **Test.** `Tickets.StayWithARunningNodeBesideTwoOtherMachines`.
