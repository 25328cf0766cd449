# A relay was unlisted when the directory replaced one of its two addresses

Status: fixed

- **Found by** a model that tested two address families, on real nodes. After a new IPv6 prefix the relay was `unlisted` and due for eviction, though its IPv4 address was listed and worked.
- **Cause.** [The mend for a dropped address](tor-drops-ipv6-and-the-relay-is-evicted.md) needed the whole row to be part of the node's settings. `relaunch` had its own copy of that rule, and left such a relay out.
- **Fix.** The node asks for each address on which its settings and the directory agree. `relaunch` uses the same function. It still lets no folder speak for that key, since a new address may mean a new machine.
- **Cost.** An operator who edits one address before it is listed has the relay at the other alone meanwhile.
- **Tests.** `faults.addresses.a_relay_goes_on_at_one_address_when_the_directory_replaces_the_other` and `faults.relaunch.a_relay_whose_second_address_the_directory_replaced_in_the_stall_is_kept`.
