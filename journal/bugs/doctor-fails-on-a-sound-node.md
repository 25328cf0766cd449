# `doctor` fails on a sound node

Status: fixed

- **Found by** a model that ran it beside a node, and after edits of an inventory.
- **Short-lived files.** It listed the data folder and then looked at each file, twice. A draft that the node had renamed meanwhile was "not writable". It now looks once, and passes over a file that has gone.
- **A leaving relay.** It has no row in the inventory, so it keeps its old address when the machine gets a new one. `doctor` failed on its binding, though a relay leaves over any of its node's links. That is now a warning. Moving it instead would unbind a relay whose machine still has the address.
- **Tests.** `test_files_that_go_while_doctor_looks_at_the_folder` and `test_a_leaving_relay_at_an_address_that_the_machine_has_given_up` in `tests/faults/health_test.py`.
