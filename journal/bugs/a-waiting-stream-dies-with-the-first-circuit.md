# A follower for middles cut the first download after each start of Tor

Status: fixed

- **Found by** a model. That happened in 12 restarts of 12. It came with [the watch on circuits](../tor-exclusions.md), and was never released.
- **Cause.** It closed its first circuit once that was built, and by then Tor had put the waiting streams on it.
- **Fix.** It closes that circuit only if no stream is on it.
- **Test.** `faults.tor.a_stream_that_waits_for_tors_start_outlasts_its_first_circuit`.
