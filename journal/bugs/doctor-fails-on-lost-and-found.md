# `doctor` failed a store beside root's `lost+found`

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** It demanded write access to every entry of the folder.
- **Fix.** Only files count.
- **Test.** `faults.health.a_store_that_the_node_cannot_write`.
