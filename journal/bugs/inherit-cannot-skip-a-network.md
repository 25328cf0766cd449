# After two relaunches, `inherit` refused a folder of the first network

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** It matched the old network only against the one that the node's genesis continues.
- **Fix.** It follows the succession through the logs that the store has, so the folders are copied newest first.
- **Test.** `test_a_damaged_handover_costs_one_epoch_of_a_folder_from_two_relaunches_ago`.
