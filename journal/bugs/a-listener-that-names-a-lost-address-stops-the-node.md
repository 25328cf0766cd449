# A node whose TCP listeners named a lost address could not start

Status: fixed

- **Found by** a model that tested two address families, on real nodes. `peer_listen` named both addresses, and IPv6 was lost. After a restart the node's relays and seats were gone on IPv4 too.
- **Cause.** [The earlier mend](lost-ipv6-address-stops-the-node.md) covered only the probe sockets.
- **Fix.** Each listener, of peers or of HTTP, may be bound to an address that the machine lacks, and works once that is back. As with probes, the start fails if the machine lacks all addresses of one setting.
- **Cost.** A slip in one address of a list no longer stops a restart.
- **Test.** `faults.addresses.a_member_whose_listeners_name_a_lost_address_starts_and_uses_it_once_it_is_back`.
