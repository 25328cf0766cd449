# A move by two runs of rsync lost the history

Status: fixed

- **Found** by a model that tested release 0.5.0.
- **Cause.** The first copy took the write-ahead log of a running node. A clean stop deleted that log, so the second copy left the old one beside a newer file, and SQLite played it over that.
- **Fix.** The log now stays, empty, as the main store's does. So the second copy replaces it.
- **Left.** A node that last ran release 0.5.0 has deleted its log, so move it with `rsync --delete`.
- **Test.** `IndexFileTest.LosesNothingIfItsFolderIsCopiedOverAnEarlierCopy`.
