# A directory that came late put most joins off by an epoch

Status: fixed

- **Found by** a model, by reading. In the simulator, ten relays asked to join before the members' directories listed them. The quota had room for all, but the block did not hold them all.
- **Cause.** A node kept only `most_changes` of the changes that it did not yet back, from each link, and never asked for the others again.
- **Fix.** When its directory changes, it asks again for every change that it was offered and does not hold.
- **Cost.** Changes that it still does not back are fetched once more for each new directory.
- **Test.** `Joins.ThatTheDirectoriesListLateAreAllTakenInThatEpoch`.
