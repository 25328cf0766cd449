# `fetch` prints a verdict that expired while it ran

Status: fixed

- **Found by** a model that tested the clients. Paused for 20 s, it exited 0 with a verdict 12 s past its end.
- **Cause.** It read the clock once, and so did the C example.
- **Fix.** Both read it at each step. `fetch` asks again if over half an epoch has passed and its verdict is not current. A refresh adds the time that it takes to the time that it was given.
- **Tests.** `a_verdict_that_expires_during_a_sleep_is_not_printed` in `tests/faults/client_files_test.py`. It fails on b1e7676, and the script that found it now passes.
