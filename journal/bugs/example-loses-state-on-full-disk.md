# The C example destroys its state on one failed write

Status: fixed

- **Found by** a model that tested the clients. It exited 0 with an empty state, and was stuck once its checkpoint was old.
- **Cause.** It truncated the only copy.
- **Fix.** It writes a draft, syncs it and renames it. A state that cannot be read or saved is an error.
- **Tests.** `the_example_keeps_its_state_on_a_full_disk` in `tests/faults/client_files_test.py`, which fails with b1e7676's example. The script that found it now passes.
