# A relay was evicted when the directory dropped one of its two addresses

Status: fixed

- **Found by** a model that tested probes and changes of relays.
- **How it showed.** Its IPv6 broke, and Tor's list then had it at IPv4 alone. It was `unlisted` from the second close, and evicted after a day.
- **Cause.** The node asked only for exactly the addresses in its settings.
- **Fix.** It asks for those of them that its directory lists under that key. `status` and `doctor` count that as enrolled, and say that only one address is used.
- **Cost.** Each such change is a change of address, so the relay is no witness until it is verified again.
- **Tests.** `Membership.ARelayFollowsTheDirectoryAsThatDropsAndListsItsSecondAddress`.
