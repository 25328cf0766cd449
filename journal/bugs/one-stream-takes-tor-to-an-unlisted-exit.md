# One stream took Tor to an exit that was not on the list

Status: fixed

- **Found by** a model. With full descriptors, a visit to an unverified relay's own address left through that relay. So did a site with a `MapAddress` line. Later streams to any site then shared the circuit.
- **Cause.** The hop was restricted by `ExitNodes`, which Tor consults only when it has no exit in mind. The follower closed unlisted circuits only when it gave a list.
- **Fix.** The follower also [excludes every other exit](../tor-exclusions.md), which Tor checks for each stream. It watches each circuit as it is built, and closes and reports one that is off the list at any hop.
- **Cost.** A site that is mapped to an unlisted exit fails.
- **Test.** `faults.tor.no_stream_and_no_controller_takes_tor_to_an_unlisted_exit`.
