# `status` named a date for the next version as if it were certain

Status: fixed

- **Found** by a model that upgraded a network with 30% of its relays dead.
- **How it showed.** `status` said that version 6 starts at epoch 4, then 8, then 12, and never what the switch waited for.
- **Cause.** The switch needs three quarters of the regulars, and the log puts it off by a term without them.
- **Fix.** The line calls the date the earliest, names the condition, and says to have the dead unlisted.
- **Test.** The switch beside the last release, in tests/faults/two_releases_test.py.
