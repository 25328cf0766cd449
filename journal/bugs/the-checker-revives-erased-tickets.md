# The simulator's checker gave a restored store its lost tickets back

Status: fixed

- **Found** by the sweep: `simulate --seeds 100299` ended in [the known pause](lost-tickets-pause-small-networks.md), which the checker called a failure to recover.
- **What happened.** A node with five of ten seats fell into doubt, and was then restored from an old backup with `--recover`. Minutes later its operator started it with `--never-restored`, in answer to the doubt.
- **Cause.** The node was right to abstain, since its disk no longer had the tickets. The checker took that start to bring back every ticket that the machine had ever drawn.
- **Fix.** It brings back only those that were on the disk when that fell into doubt, unless a recovery followed. They are read before the node's code touches the store, so a node that erases them is still caught.
  The same count says who may sign, so that check is now stricter.
- **Test.** `LostTickets.ComeBackByVouchingOnlyIfTheyAreOnTheDisk`.
