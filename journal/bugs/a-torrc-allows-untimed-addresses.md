# A torrc let Tor use an address that nobody had timed

Status: fixed

- **Found by** a model. A relay that was audited at IPv6 alone was named by its fingerprint, and Tor entered at its IPv4 address.
- **Cause.** A fingerprint stands for every address that its owner gives Tor. So the same held for a router that had moved, and for an IPv6 address that the verdict withholds.
- **Fix.** A fingerprint is used only if a consensus has it at the timed IPv4 address, and a follower checks each consensus that its Tor gets. For entries, IPv6 is off, or the guard's must have been timed.
- **Not covered.** Which address one relay uses for another, or for a destination, is that relay's choice.
- **Tests.** `faults.tor.tor_enters_only_at_addresses_that_were_timed`, `TorChoice.TakesARouterThatIsDialledOverIpv6OnlyIfThatAddressWasTimed` and `PutsNoTextOfARelaysIntoATorrcAndNeverAnEmptyList`.
