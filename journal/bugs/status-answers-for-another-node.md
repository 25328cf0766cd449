# `status --config` exited 0 for a node that was not running

Status: fixed

- **Found by** a model that tested the operator's tools. Another node on the machine had the port.
- **Cause.** Only the address was taken from the file.
- **Fix.** It compares the network and each relay's settings, as `doctor` does, and through the same code.
- **Test.** `faults.health.settings_of_a_node_that_is_not_the_one_that_answers`.
