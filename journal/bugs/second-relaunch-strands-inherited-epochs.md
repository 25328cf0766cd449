# Inherited epochs were refused after a relaunch of a network that had decided nothing

Status: fixed

- **Found by** a model that tested the new links and `inherit`.
- **Cause.** Such a network has no last block, so its successor's genesis names the one before. `inherit` did not allow for that.
- **Fix.** If both name the same block, it copies what the old folder had inherited, under the same generations.
- **Tests.** `test_an_archive_hands_on_old_blocks_after_a_relaunch_that_never_started`. The script that found it passes.
