# SQL in a stranger's folder ran inside `recompute` and `relaunch`

Status: fixed

**Found by** a model that tested the node against how SQLite and Linux behave.

**How it showed.** An endless view in place of the table hung both.

**Cause.** The schema was trusted.

**Fix.** Views and triggers are off on every connection.

**Tests.** `StoreTest.RunsNoViewOfAStrangersStore`. The script that found it passes.
