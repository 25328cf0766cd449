# JavaScript chose from a verdict that it was still saving

Status: fixed

- **Found by** a model, as it read the mend for a refresh that is under way. IndexedDB, or an app's own store, takes time after the last step. A page that ended then could next be given an older verdict than it had used.
- **Cause.** `choose` refused only once a save had failed.
- **Fix.** `choose` has a client of its own in the core, which gets each state once that is saved.
- **Cost.** One more copy of the table.
- **Test.** `nothing is chosen from a verdict that is still being saved`, in javascript/test.
