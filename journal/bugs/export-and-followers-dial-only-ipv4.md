# On a machine with only IPv6, `export` and a node without relays reached no dual-stack node

Status: fixed

- **Found by** a model that tested the clients. `export` hung for ten minutes on an epoch that it had to ask the keepers for, and a follower stayed at epoch 0.
- **Cause.** Neither has an address of its own to say what it can dial, so both took a node's IPv4 address wherever it had one.
- **Fix.** They dial IPv6 [while IPv4 leads to no peer](follower-picks-family-at-boot.md).
- **Tests.** `faults.addresses.an_auditor_with_only_ipv6_exports_from_keepers_that_have_both` and `a_follower_with_only_ipv6_reaches_nodes_that_have_both` fail without the fix.
