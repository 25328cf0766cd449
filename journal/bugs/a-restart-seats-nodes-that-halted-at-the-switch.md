# A restart seats nodes that have halted at a switch of the rules

Status: fixed

- **Found by** a model that tried a restart beside release 0.5.0. The new committee could stall at once.
- **Cause.** A node that lacks the rules still answers the survey, and names the relays whose tickets it holds.
- **Fix.** A relay does not count if it last signalled older rules, and its node has not closed the stalled epoch.
- **Tests.** `a_node_that_has_halted_at_the_switch_is_not_counted` in `tests/faults/restart_at_switch_test.py`.
