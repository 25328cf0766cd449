# `doctor` passed a node that refuses to start for its age

Status: fixed

- **Found by** a model that tested the mends of the clients and tools. It also saw that a checkpoint's date could lie in the future.
- **Cause.** Only the node made that check.
- **Fix.** `doctor` makes it for a node that is not running. A future date is refused.
- **Cost.** None.
- **Tests.** `faults.old_genesis.a_checkpoint_that_was_left_in_the_settings_expires` fails without the fix.
