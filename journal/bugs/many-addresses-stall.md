# Nodes whose relays have their own addresses cut each other's links, and the log stalls

Status: fixed

- **Found by** two models, one that tested the core and one that checked clients' records. Seven nodes of six addresses never sealed their first epoch, and four of forty never resumed after an outage.
- **Cause.** Seats were counted by the endpoint that a link was dialled at. A member dialled every address, and the far node kept one link for each key, so the links evicted each other.
- **Fix.** Both ends of a link prove their seats' keys (`ProveKeys`), and one link stands for every endpoint whose node names one of those keys. `src/protocol/peers/handshake.cc` alone decides who a peer is. The leader's pushed block, its listed reports and the view timer go by the same seats.
- **Older nodes** close a link that brings an unknown message, so a node asks for the new ones by a mark in its challenge. An older node is known by the endpoints that name its key. It keeps its own faults until it is upgraded.
- **Cost.** One more signature and check for each seat and direction of a new link. A node's other addresses are dialled once to learn that they are its own.
- **Tests.** `tests/faults/addresses_test.py`, which stalls on b1e7676, and `tests/lab_sim/addresses_test.cc`. Both scripts that found it pass. Outside the tests, four real nodes of b1e7676, with one address each and with six, were upgraded one by one, with an outage of all half way: they kept sealing and closed no link as invalid. CI has no old program, so there only `AnOlderReleaseIsSentNothingThatItCannotRead` covers that.
- **The simulator** now gives nodes an address for each relay, new addresses and a closed port. With those, the old protocol breaks a promise in 1 of seeds 1 to 100, and fails all but one of the scenarios in `addresses_test.cc` that it was given. `driftway-lab run` still gives each machine one address.
