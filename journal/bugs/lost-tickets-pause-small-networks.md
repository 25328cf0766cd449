# Three lost seats of seven pause a log that version 2 kept going

Status: open

- **Known** from the project's own records: [tickets.md](../tickets.md#what-remains-possible). About 4% of the simulator's seeds end so.
- **Why no mend was built.** Say that L seats lack their tickets, of n = 3f + 1. Their old stores may run on behind a partition. If L > f, they and f faulty seats are a quorum with no other seat in it, and can finalize a block of which the rest know nothing. The rest see just what they would if the disks were gone, so whatever lets them go on can fork.
- Version 2 went on by assuming that colluders have 15% of the seats, and not f. That is sound only under that narrower assumption, and `quarantine.pml` forks without it.
- **Test.** `LostTickets.OfThreeSeatsOfSevenStopNothing`.
