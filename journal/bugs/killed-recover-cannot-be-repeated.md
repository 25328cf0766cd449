# A `--recover` that was killed while it made the store could not be repeated

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a kill at its 7th or 8th sync, each further try failed with "attempt to write a readonly database".
- **Cause.** The new store was turned to WAL in place. A kill left a rollback journal, which the read-only check cannot undo.
- **Fix.** The draft is turned to WAL before it is renamed, so a store never has such a journal.
- **Tests.** `faults.restore.a_recovery_that_is_killed_at_any_sync_can_be_repeated`.
