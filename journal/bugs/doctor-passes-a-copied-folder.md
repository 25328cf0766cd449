# `doctor` calls a copied folder intact, though the node refuses it

Status: fixed

- **Found by** a model that tried to break [the stamp](restored-snapshot-goes-unnoticed.md).
- **Cause.** Only the store's writer read the stamp.
- **Fix.** `doctor` reads it too, for a node with relays, and gives the node's advice.
- **Test.** `faults.store.a_restored_backup_does_not_vote_and_everybody_can_move_at_once`, and the script that found it.
