# Clients got no verdict from nodes that had restarted in a stall or a partition

Status: fixed

- **Known** from the project's own records.
- **Cause.** A node calls nothing `latest` until a quorum, or three neighbours, say that they are no further, and clients asked for nothing else.
- **Fix.** Seats count by their keys on links in either direction, and through other nodes ([mixed-families-stall](mixed-families-stall.md)), so a node is confirmed whenever a quorum can be reached.
  In a minority it cannot tell a stalled network from one that has gone on without it, so `latest` must stay 503. It now serves its last verdict as `held`. A client that got none from any mirror asks those for that, and checks its age as ever.
- **Cost.** Such a client first retries `latest` for up to 30 s. Clients of earlier releases, and static mirrors, do not know `held`.
- **Not run.** By reading, three laggards whose clocks are slow can still confirm an old epoch.
- **Tests.** `test_a_client_gets_the_verdict_of_a_mirror_that_restarted_in_a_stall` and `Addresses.ARestartedNodeWithOneLinkLearnsThatItIsLevel`.
  The expected failure had demanded that the node call itself caught up, which would be wrong behind a partition. It now demands the opposite.
