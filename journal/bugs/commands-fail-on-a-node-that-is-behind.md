# `explain` and `export` failed on a node that had not caught up

Status: fixed

- **Found by** a model. A node that restarts in a stall answers 503 for `latest`, and that is when operators ask it most.
- **Cause.** Only clients knew to ask for `held`. `explain` failed at once, and `export` took the 503 for a busy line and waited.
- **Fix.** Both go through `download_newest`, which asks for `held` after that one refusal, and says so. So does `recompute`, which now takes `--node`.
- **Test.** `Asking.test_any_node_explains_and_one_that_is_behind_gives_what_it_holds`.
