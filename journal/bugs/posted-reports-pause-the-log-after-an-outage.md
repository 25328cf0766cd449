# Reports that are posted for absent nodes can pause the log after they return

Status: open

- **Found** by a model that tested release 0.5.0, four times in four.
- **What happens.** Three nodes of ten, without seats, are stopped while a program posts their relays' reports. So they are still drawn. Once two of the four seats are theirs, the log waits. They start again on their own disks, and it goes on waiting.
- **Cause.** A relay without a seat renews no ticket, so `suspend_outdated_tickets` takes a report that was saved in the store's absence for a sign that it is an image. A new ticket needs a block, and the block needs those seats.
- **Way out.** By reading, one start of those nodes with `--never-restored`, or a restart of the network.
- **Not yet tried.** Only a node can pledge, so a report without a pledge is probably a prober's. But the state does not keep that bit, and an original whose reports are all posted would then leave its image no sign. The mend needs another sign of the original, such as a ticket that such a node renews.
- **Test.** `OutsideProbers.LetTheLogGoOnOnceTheNodesThatWereDrawnInTheirAbsenceReturn`.
