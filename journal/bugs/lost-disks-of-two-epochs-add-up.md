# Disks that were lost in two epochs stopped the log for good, though no seat lost one

Status: fixed

- **Found** by a model that wrote none of the restart, in the simulator.
- **How it showed.** A quarter of the relays lost their disks in one epoch, and another quarter in the next. Only half pledged, so the log waited, and not even the old disks helped. A key that ran on two machines never pledged. Version 4 went on.
- **Cause.** A pledge took the tickets of two states, and waited for the relay's report.
- **Fix.** It takes only the ticket of the state before, and after lost disks some are sent as the epoch opens. [The restart's design](../restart.md#fewer-pledges) has the options.
- **Left.** [Over 40% in one epoch](lost-disks-without-seats-stop-the-log.md).
- **Tests.** `LostDisksWithoutSeats.*`, `Tickets.StayWithANodeWithoutSeatsBesideItsFreshImage`, and `faults.restart.no_restart_is_needed_…`.
