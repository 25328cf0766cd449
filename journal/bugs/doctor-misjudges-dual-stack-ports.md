# `doctor` misjudged ports across address families

Status: fixed

- **Found by** a model that tested the mends of the clients and the HTTP server. The last release was right.
- **Cause.** [Its new check](doctor-takes-starting-nodes-port.md) did not bind IPv6 alone, as the node does, and did not see that another program's IPv6 wildcard takes IPv4 too.
- **Fix.** It does both. The first mend read `/proc/net/udp6`, which does not show that a wildcard is for IPv6 alone. It now asks sock_diag(7), which does.
- **Tests.** `faults.health.doctor_names_a_port_that_is_taken` fails without the fix.
