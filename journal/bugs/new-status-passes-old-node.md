# `status` passed a node of the last release whose verdict had expired

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** It took a missing list of `troubles` for an empty one.
- **Fix.** It fails, and says to restart the node.
- **Test.** `faults.health.a_node_of_an_older_release`.
