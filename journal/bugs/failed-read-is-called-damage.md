# A failed read was called damage

Status: fixed

**Known from** the project's own records.

**How it showed.** With reads failing by EIO, a sound store was called malformed, with advice to `--recover`.

**Cause.** SQLite reports such a read as corruption.

**Fix.** `errno` tells them apart. The node says that it cannot read, and to start again as usual. `--recover` still sets an
unreadable store aside.

**Tests.** `StoreTest.AFailedReadIsNotCalledDamage`, seen to fail with the old message.
