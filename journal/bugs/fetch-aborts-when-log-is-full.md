# Commands abort when standard error cannot be written

Status: fixed

- **Found by** a model that tested the clients, and by one that checked clients' records. `fetch` died of SIGABRT with a good verdict, and so did a node that should have exited 1.
- **Cause.** `fmt::print` throws, and the last handler used it too.
- **Fix.** Notices go through `write_notice`, which ignores a failure.
- **Tests.** `commands_go_on_when_they_cannot_write_notices` in `tests/faults/client_files_test.py`. It fails on b1e7676, and both scripts that found it now pass.
