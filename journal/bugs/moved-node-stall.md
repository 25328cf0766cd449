# A change of address beside restarts stops the log for good

Status: fixed

- **Found by** a model that tested the core. A node with three of six seats moved while the others restarted, and they never counted themselves caught up.
- **Cause.** Its seats were counted only on a link to the address in the roster, and the new address needed a block.
- **Fix.** Seats are counted by the keys that a link proves: see [many-addresses-stall](many-addresses-stall.md), also for the cost. A member that has no link to a seat also dials the address that its directory now lists, so any number of members can move at once.
- **Tests.** `test_the_largest_node_comes_back_at_another_address` in `tests/faults/addresses_test.py`, which stalls on b1e7676, and `Addresses.ANodeThatTheQuorumNeedsMovesWhileAllAreDown` and `EveryNodeMovesAtOnce`. The script that found it passes.
