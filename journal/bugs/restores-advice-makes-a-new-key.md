# What `init --restore` advised made a new key, with no standing

Status: fixed

- **Found by** a model that tested the operator's tools. The relay had been evicted, and `init --relays` ignored its `relay.key`.
- **Cause.** A rebuild read only the roster, and each form of `init` looks for keys under its own names.
- **Fix.** A rebuild also reads the former relays, which the log keeps for six weeks. And `init` refuses to make all of a node's keys anew beside one that it would not use.
- **What that broke.** It at first restored any former relay that was listed. Another model showed that a leaver usually is, and so joined again. Now only a machine with no relay and no seat gets them back (`a_relay_that_left_on_purpose_is_not_enrolled_again`).
- **Cost.** That takes `--force`. If all of a machine's relays have left, those that left on purpose are restored too, and named.
- **Tests.** In `faults.restore`: `a_relay_that_was_evicted_is_restored_with_its_key` and `no_key_is_made_beside_one_of_another_name`.
