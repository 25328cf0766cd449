# `status` passed a node that did not run with its edited settings

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** Only each relay's description, key and sockets were compared, and not `leaving`, `archive`, `checkpoint`, `http_mbit` or `directory`.
- **Fix.** `/v1/status` has a digest of the keys and values of the file that the node started with. `status` and `doctor` compare it.
- **Cost.** Both fail after any edit until the restart, but for comments, spaces and order.
- **Tests.** `faults.health.any_edit_that_the_node_does_not_run_with` fails without the fix.
