# `status` exited 0 for a failing relay just after a restart

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** Relays start as "no verdict yet", and are looked up a second after the node has caught up.
- **Fix.** `/v1/relays` says whether each was `assessed` since then. `status` and `doctor` wait for that, and fail if it does not come in 10 s.
- **Test.** `faults.health.a_joiner_that_only_its_own_directory_lists`.
