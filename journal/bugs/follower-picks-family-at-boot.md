# A node without relays kept the address family that had a route at its start

Status: fixed

- **Found by** a model that tested [the mend for machines with only IPv6](export-and-followers-dial-only-ipv4.md), which caused it. If the IPv4 address came 2 s late, the node dialled only IPv6 for good, and stopped following when its one such peer stopped. If an only IPv6 address came late, it never followed.
- **Cause.** It asked the routing table once.
- **Fix.** It starts with IPv4, and changes family after each 10 s in which no link that it dialled works. On IPv6 it keeps dialling up to eight nodes over IPv4, and goes back once one answers that it has no link to. Otherwise it stays on IPv6 while that works, which the manual at first denied. `doctor` tries IPv6 if IPv4 reaches nobody.
- **Cost.** With only IPv6, a start takes 10 s longer. While IPv4 is down, a follower takes the word of the nodes that have IPv6, however few.
- **Test.** `faults.addresses.a_follower_takes_each_family_whose_address_comes_late` fails without the fix, as does the script that found it.
