# The simulator's checker took two seats for holders of tickets that they lacked

Status: fixed

- **Found by** a model. Seeds 500204 and 500249 ended in [the known pause](lost-tickets-pause-small-networks.md), which the checker called a failure to recover.
- **Cause.** The nodes were right. The checker gave a rolled-back disk every ticket that its machine ever drew, though the image was made after the disk was emptied. And it gave a key's blank ticket to a node that took the key in.
- **Fix.** A rolled-back disk has only those of its tickets that are on the image, and the blank one stays with the first store. The same count says who may sign, so that check is now stricter.
- **Tests.** `LostTickets.DoNotComeBackWithAnImageOfTheNewDisk` and `IncludeTheBlankOneOfAKeyThatMoved`. Both seeds passed too, before seeds were drawn anew for later versions.
