# `fetch` drops its rollback check with only a warning

Status: fixed

- **Known from** the project's own records. With a damaged or unwritable default state, or a new checkpoint, it took any valid verdict.
- **Cause.** Trouble with a state that nobody had asked for was only told, and each starting committee had a state to itself.
- **Fix.** With a damaged state, or with no folder that it may write to, it takes only the current verdict, which nothing can be newer than. Any other failure to save is an error. A run merges the states of other checkpoints that have passed through its committee, and any other that holds a later epoch limits it to the current verdict. When no source has the current verdict it still prints its newest valid one, since no newer can be had, and now says so.
- **Cost.** With no state, `fetch` exits 1 between a close and its seal, and during a stall, unless given `--no-state`. [One gap](stateless-run-leaves-no-trace.md) was closed later.
- **Tests.** `without_room_for_a_state_only_the_current_verdict_is_taken` and `another_checkpoint_does_not_let_the_client_go_back` in `tests/faults/client_files_test.py`. Both fail on b1e7676, as does `a_verdict_is_not_shown_if_a_full_disk_keeps_it_from_the_state`. `tests/operator/fetch_test.py` expected the old fallback, and now expects the refusal of a replay and then the current verdict.
