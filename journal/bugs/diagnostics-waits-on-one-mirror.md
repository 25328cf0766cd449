# `--diagnostics` waits 15 minutes on one slow mirror, and gives up on a busy one

Status: fixed

- **Found by** a model that tested the clients. The table came in 1.6 s, and the diagnostics had not after 45.
- **Cause.** It asked one source at a time, outside the refresh's scheduler.
- **Fix.** Both now use `ask_in_turn` (`client/hedging.cc`).
- **Tests.** `diagnostics_pass_over_a_slow_mirror_and_wait_for_a_busy_one` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
