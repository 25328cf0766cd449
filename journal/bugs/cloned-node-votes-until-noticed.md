# An image of a node's whole disk votes until it is noticed

Status: limit

- **What happens.** A clone or rollback below the files keeps inodes, so [the stamp](restored-snapshot-goes-unnoticed.md) passes it. It votes until it meets a signature that it did not make, and counts against f meanwhile. So does a copy with a false `--moved`.
- **Why no design avoids it.** Take two histories. In one a node loses power and starts again. In the other it is cloned, the original goes on voting behind a partition, and the clone starts.
  Both times the node that starts reads the same disk, and hears the same bare quorum, none of whom has met the original's later votes. In the first history it must vote, or a power cut would end the log. So it votes in the second too.
  Only hardware that counts its own starts could tell them apart, and a volunteer's virtual machine has none.
- **This does not cover** [an original that is running and within reach](clone-votes-beside-its-original.md).
- **What can be done** is to bound the time. Today it lasts until the node meets a sign. [Tickets](../tickets.md) end it with the epoch after the image was taken, and raise an alarm on both machines.
- **Test.** `TakeIn.ACloneVotesWhereANodeThatLostPowerMust` plays both histories.
