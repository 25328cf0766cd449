# HTTP served an earlier network's epochs as far future ones of this

Status: fixed

- **Found by** a model that tested the new links and `inherit`.
- **Cause.** Earlier logs are filed under high epoch numbers, and the routes read the store by any number.
- **Fix.** Those numbers answer 404.
- **Tests.** `test_an_archive_hands_on_old_blocks_after_a_relaunch_that_never_started`. The script that found it passes.
