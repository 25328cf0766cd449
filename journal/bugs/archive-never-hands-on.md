# Old epochs that only an archive node had inherited never reached the keepers

Status: fixed

- **Found by** a model that tested the new links and `inherit`.
- **Cause.** Nobody draws a node outside the roster, and it offered what it held only while it lacked something or had something to drop.
- **Fix.** It offers in every epoch, which costs each neighbour two small messages for each log.
- **Tests.** `test_an_archive_hands_on_old_blocks_after_a_relaunch_that_never_started`. The script that found it passes.
