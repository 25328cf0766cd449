# Commands passed an orphan off as a normal epoch

Status: fixed

- **Found by** a model that cut a committee off. `explain`, `history groups` and `history round-trips` answered for its orphan, and never said that the log had left it out.
- **Cause.** Only `export` and `recompute` looked at the restarts.
- **Fix.** Each command that is given an epoch's number asks the node whether a restart skipped it. It then says so, and its JSON has `skipped_by`.
- **Not done.** An exported file does not say so, since it may be older than the restart. `recompute --checkpoint --via` shows whether the log leads on from it.
- **Test.** `faults.restart.a_committee_that_was_only_cut_off_returns_with_an_orphan_and_forks_nothing`.
