# Under rule version 2, a client of 0.2.0 says "within 0 km" of relays that have no proof

Status: open
Known issue: A client of 0.2.0 says "within 0 km" of a relay with no proof of its own | The network has moved to rule version 2 | `TableTest.GivesAnUnprovenRelayNoDistanceThatMisleadsOldClients`

- **Found by** a model that tested the clients, on a network that it upgraded by the changelog. The notice of 0.2.0's `fetch --country` is wrong. Its rows and its choice of relays are right, and so is this release.
- **Cause.** Version 2 can verify a relay with no proof of its own, and gives it `within_km` 0. 0.2.0 takes that for a distance, and its C header allows 0 only for the unverified.
- **Not fixed.** The released program cannot be changed. The changelog now tells clients to upgrade first, and C programs to test for 0.
- **Not tried.** Sealing a huge `within_km` for such relays would make the notice true, but changes the bytes of version 2's table and what 0 means in the C interface.
