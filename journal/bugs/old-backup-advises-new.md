# A restored folder of 0.1.0 advised `--new`, even to a node that had run since the relaunch

Status: fixed

- **Found by** a model that tested the operator's tools, as a lead. A founder that follows the advice may vote twice.
- **Cause.** The message was written for the first start after a relaunch.
- **Fix.** It names `--recover` for keys that have already run on the new network.
- **Test.** `test_a_node_names_the_step_to_take_and_leaves_the_store_alone` in `tests/format1/commands_test.py`.
