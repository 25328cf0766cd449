# A fresh image of a node without seats can take its later ones

Status: fixed

- **Found by** a model that tested [the mend for second machines](second-machine-takes-seats.md) on real nodes. An image ran beside its original, and held about half of its later seats. No seat voted twice, and both raised the alarm.
- **Cause.** Both hold the same tickets, and a call for twins can name only seats. So whichever first draws for a key keeps it.
- **Options that lost, on argument.** If a store that has just started gave way to any sign of a twin, an original that restarts would give way to a second machine with an empty disk. If the first to draw did not defend its ticket, that could as well be the original.
  A call for twins by key would mend it, but is a new message, on which released nodes close the link.
- **Fix.** For two epochs after it has caught up, a store treats a ticket that it has not drawn since as if it had taken it. So it yields to a store that loses that ticket to it, takes nothing back from another holder, and renews an incoming seat's ticket last.
  A new disk's tickets are marked, so an original that restarts does not yield to those.
- **What remains.** If the original was restarted within the same two epochs, the two are alike in everything, and either may keep the key.
- **Tests.** `Tickets.GiveNoLaterSeatToAnImageOfARunningNodeWithoutSeats` and `Tickets.StayWithANodeWithoutSeatsBesideItsFreshImage`.
