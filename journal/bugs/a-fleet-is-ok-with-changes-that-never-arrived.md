# `status --fleet` calls a machine `ok` that does not run what the inventory says

Status: fixed

- **Found by** a model that changed the inventory and left one machine as it was, as when a copy fails. A new claim, a new address, a removed row and a relay that was listed again after leaving all passed.
- **Cause.** It only asked whether each listed id was on the node, leaving or not.
- **Fix.** `/v1/relays` gives each relay's address and claim. `status --fleet` compares those, and who stays, in both directions. It uses whichever of those columns the inventory has.
- **Cost.** A node of release 0.5.0 does not give addresses and claims, so only its ids and `leaving` are compared. An inventory with ids must now list all of a machine's relays.
- **Test.** `test_a_machine_that_does_not_run_what_the_inventory_says_is_failing` in `tests/faults/fleet_test.py`.
