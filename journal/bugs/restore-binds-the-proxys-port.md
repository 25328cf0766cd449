# A restored machine did not start behind a proxy, or could not reach its seeds

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** The node tried to listen at its proxy's port. A machine with only IPv6 got seeds of IPv4.
- **Cause.** The logged mirror port was taken for the listener's, even against `--public-http-port`. A seed was a relay's first address.
- **Fix.** The option comes first, and a logged port that is privileged or taken counts as a proxy's. Seeds are of the machine's own families.
- **Tests.** `faults.restore.a_machine_behind_a_proxy_leaves_that_its_port`, `faults.restore.a_machine_with_only_ipv6_gets_seeds_that_it_can_reach`.
