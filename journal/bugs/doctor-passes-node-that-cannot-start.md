# `doctor` called a store intact that the node could not write

Status: fixed

- **Found by** a model that tested the operator's tools, after root had copied a folder in.
- **Cause.** It only read the store.
- **Fix.** It fails unless its user can write the folder and each file, and the disk has room.
- **Test.** `faults.health.a_store_that_the_node_cannot_write`.
