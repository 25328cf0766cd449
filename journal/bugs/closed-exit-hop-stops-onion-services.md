# While the exit hop was closed, Tor's onion services were down too

Status: fixed

- **Found by** a model. After the follower stopped, onion streams passed until Tor's next consensus, and then failed.
- **Cause.** `ExitNodes` named only relays that do not exist. Tor counted that as knowing none of its exits, and so as too little of its directory for any circuit.
- **Fix.** A followed fragment leaves real routers in `ExitNodes`, and closes the hop by `ExcludeExitNodes`, which Tor does not count. A follower for middles starts Tor with a circuit that needs no exit, if it must. A printed fragment can never be opened, and may stand for a mistyped hop, so it still stops everything.
- **Cost.** That exclusion [is easily replaced](a-replaced-exclusion-opens-exits.md), so the fragment also holds streams. A Tor that starts with no follower serves its onions, but visits none. A follower that stops [closes the hop twice](a-controller-opens-a-stopped-followers-exits.md) instead.
- **Test.** `faults.tor.a_closed_exit_hop_leaves_onion_services_and_the_users_exclusions_alone`.
