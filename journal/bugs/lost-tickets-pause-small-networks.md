# Three lost seats of seven pause a log that version 2 kept going

Status: open

- **Known** from the project's own records: [tickets.md](../tickets.md#what-remains-possible). About 4% of the simulator's seeds end so.
- **Tried.** [Seats without tickets copy a vote](../tickets/copy-votes.patch) once every other seat has cast it, and has said that it remembers its votes. As under version 2, they do so only while they and 15% of the relays are no quorum.

  | In the simulator, with three of seven on new disks | Today | With the patch |
  |---|---|---|
  | The old disks are gone. | Pauses | Goes on |
  | They run on behind a partition, beside f colluders. | Pauses, while the old side seals | **Forks** |

  The model agrees: `census.pml` forks with `FAULTY=2 RECKONED=1`, and never copies a vote if it reckons with f.
- **Why nothing automatic can do better.** Take 3f + 1 seats, of which fewer than a quorum are both heard and hold their tickets. Then at least f + 1 others may be running elsewhere on the stores that hold theirs. With f of the heard, who collude, those are a quorum, and must go on, since to them only f seats are dead.
  The honest on this side see the same messages whether or not that happens. So whatever lets them decide can fork, within the assumptions of "no fork".
  A mend must therefore give up either f faulty seats, for 15%, or the promise that a second machine is harmless.
- The same argument covers keys that are moved without their folders in a stall, and an old disk that returns just after its seat has passed to the new one, beside f silent seats. The new disk may have voted since.
- **Since version 5** [a restart](../restart.md) ends the pause, if 60% of the relays have kept their tickets. Four of seven are 57%, and no lower bar is safe at that size: two groups of four may share just the one relay that 15% allows to collude.
  The log cannot [excuse](../restart.md#fewer-pledges) the three either, since that takes a block.
- **The way out** at any size is [the operator's word](../operators-word.md), if the disks were destroyed before the close.
- **Tests.** `LostTickets.OfThreeSeatsOfSevenStopNothing` is expected to fail. `LostTickets.OfThreeSeatsOfSevenMayStillSealElsewhereWithFColluders` is the other world. `LostDisks.*` and `faults.tickets.the_operators_word_*` show the way out.
