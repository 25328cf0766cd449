# `doctor` passed a node that a checkpoint from before a relaunch kept from voting

Status: fixed

- **Found by** a model that tested the operator's tools, on real nodes. The recipe says to remove the setting, and one node kept it.
- **Cause.** A node does not count as caught up until its log has passed the checkpoint. `doctor` checked only a checkpoint whose committee was in the store.
- **Fix.** It fails, and names the setting, if the node is stopped or not caught up and the checkpoint's epoch cannot have begun. `status` already failed, and still does not name it.
- **Test.** `faults.health.a_checkpoint_that_lies_beyond_the_log`, and the script that found it.
