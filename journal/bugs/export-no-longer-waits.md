# `export` failed at once on a node that was catching up

Status: fixed

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** [It had come to use `held`](export-needs-latest.md), also where that was not past the wanted epoch.
- **Fix.** It then asks for `latest`, and so waits.
- **Cost.** None.
- **Tests.** `faults.partition.export_waits_for_a_node_that_is_catching_up` fails without the fix.
