# The packages failed where a file's mode cannot be set

Status: fixed

- **Found by** a model that tested the mend which keeps a state's mode and owner. On FAT and some network mounts, Node and Rust then failed every refresh, and so did Node as a root without `CAP_CHOWN`. `fetch` did not.
- **Cause.** They took a refused `chmod` or `chown` for a failed save.
- **Fix.** Both are only tried, as in the command.
- **Test.** `state_is_where_modes_and_owners_cannot_be_set`, in tests/packages/interfaces_test.py.
