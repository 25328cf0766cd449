# The log stops if over 40% of the disks are lost in one epoch, though no seat lost one

Status: open

- **Known** since [the losses of two epochs](lost-disks-of-two-epochs-add-up.md) no longer add up. It is what remains of that.
- **What happens.** Half of the relays lose their disks before they have pledged. Every node runs, and the committee is whole. The log waits, and no restart is possible. It goes on when enough old disks return. Version 4 goes on by itself.
- **The way out** is [the operator's word](../operators-word.md), where release 0.5.0 needed a new launch. It does not cover disks that outlived the stalled epoch's close.
- **Why nothing automatic can do better.** Take a second world, in which the old disks were not lost. They run on behind a partition, and the new ones are second machines. The side with the committee gets the same messages in both.
  With 15% of colluders, 45% on the far side are 60%, so they can restart the log there. If the near side could go on in the first world, it would in the second, and reach the new committee's epochs.
  The same happens without a partition if those disks endorse a record and are then lost. So a mend must give up the restart at 60%, or the promise that a restored disk or a second machine is harmless.
  That covers a loss of 45% or more. The five points below it are the margin for an electorate in which colluders have up to 20%.
- **Tried.** Letting new disks pledge sooner forks the model: `NEW_TICKET_PLEDGES` and `ANY_STORE_PLEDGES`.
- **In the sweep,** `simulate --seats 4 --seeds 100118` ends so, with two of four relays. The checker counts that as a pause only if faults took the tickets of over 40% before they had pledged.
- **Tests.** `LostDisksWithoutSeats.OfHalfTheRelaysInOneEpochStopNothing` is expected to fail. `LostTickets.OfHalfTheRelaysMayStillRestartTheLogElsewhereWithTheColluders` is the other world. `LostDisks.*` and `faults.tickets.the_operators_word_*` show the way out.
