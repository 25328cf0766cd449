# Any peer can fill a node's line by asking for blocks, and so spoil its probes

Status: fixed

- **Known** from the project's own records.
- **Cause.** Each link had an allowance of 4 MB/s, and there was no firm bound on all together.
- **Fix.** While a node probes, it serves blocks, states and certificates at 600 KB/s in all, after a burst of 12 MB (`src/protocol/sync/ration.h`). That is half of a 10 Mbit/s line. Requests wait, and links with a place, relays that are behind and the keyless take turns as three kinds. Gossip gets another 100 KB/s, since colluders can report early and each new link may ask for those reports again.
- **Cost.** Catching up, repair and `export` get no more than that from one relay's node for 54 minutes of the hour, and far less from one that a crowd of their own kind is asking. Nodes without relays are not held back. A line of under about 6 Mbit/s can still be filled.
- **Tests.** `PeersTest.WhileItProbesANodeServesLessThanAThinLineCarriesAndACrowdStarvesNoRelay`, `Ration.GuestsThatComeAndGoCannotFillTheLineWithEarlyReportsWhileANodeProbes`, and `tests/faults/greedy_peer_test.py`, which fails on b1e7676. The effect on probes over a shaped line was not measured.
