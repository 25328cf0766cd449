# `export` did not ask the keepers through a node that had restarted in a stall

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** It took the keepers' roster from `latest`, which such a node refuses.
- **Fix.** It takes it from `held`, and checks that as before.
- **Cost.** None.
- **Tests.** `faults.partition.export_asks_the_keepers_through_a_node_that_restarted_in_a_stall` puts a proxy that plays such a node before real keepers, and fails without the fix.
