# Two extra machines can still take a few seats from a running node

Status: open

- **Found by** a model that tested [the mend for second machines](second-machine-takes-seats.md) on real nodes.
- **Likely cause.** In a term's last epoch, the loser and the third machine race for the one slot of a replacement. If the third wins, the taker reclaims the seat.
- **No mend was tried.**
- **Test.** `Tickets.StayWithARunningNodeBesideTwoOtherMachines`.
