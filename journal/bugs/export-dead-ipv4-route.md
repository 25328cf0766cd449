# An IPv4 route that led nowhere kept `export` and a follower from IPv6

Status: fixed

- **Found by** a model that tested the clients, on a machine with a private IPv4 address and no IPv4 uplink, as in a container on a host with only IPv6.
- **Cause.** Both took a route for a working family.
- **Fix.** They [go by their links](follower-picks-family-at-boot.md).
- **Cost.** With only IPv6, an `export` that must ask the keepers takes 10 s longer.
- **Test.** `faults.addresses.an_auditor_with_only_ipv6_exports_from_keepers_that_have_both` now also has such a route, and fails without the fix.
