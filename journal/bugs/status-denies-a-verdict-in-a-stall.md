# `status` said "no verdict yet" of verified relays, after a restart in a stall

Status: fixed

- **Found by** a model that tested the operator's tools. Its exit status was right.
- **Cause.** A node looks its relays up only once it has caught up.
- **Fix.** Until then `status` says that they are not known.
- **Cost.** None.
- **Test.** `faults.health.a_node_that_restarts_in_a_stall_does_not_say_that_its_relay_was_never_judged`.
