# A bad sector in the log's unused end kept a node down for good

Status: fixed

- **Found** by a model that tested release 0.5.0. Every start failed, with `--recover` too.
- **Cause.** A start rewrites the whole write-ahead log, in case a commit is only in the kernel's memory. That read bytes which SQLite never does, after the store had been judged sound.
- **Fix.** A page that cannot be read is not in that memory, so it is passed over. If it is in use, SQLite reports it, and `--recover` sets the store aside.
- **Test.** `StoreTest.OpensWithABadSectorInTheUnusedEndOfItsLog`.
