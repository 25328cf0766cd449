# A read-only copy could not be read without its `-shm` file

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `recompute` said "No such file or directory".

**Cause.** SQLite wanted to make the log's index there.

**Fix.** Where that file is missing and the folder cannot be written, the index is kept in memory.

**Tests.** `faults.store.a_copy_is_read_where_nothing_can_be_written`, which fails on the release.
