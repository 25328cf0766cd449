# A `fetch` that could keep no state can be gone back on

Status: limit

- **Found by** the model that mended [the default state](default-state-fails-open.md).
- **Cause.** The first run can store nothing, so the second cannot be told from a new client's first.
- **Tried.** A run with nowhere to write takes only the current verdict, so such runs never go back on each other. To refuse them altogether would break every client with a read-only home, and to refuse every first run a stale verdict would keep new clients out between a close and its seal.
- **The test,** `faults.client_files.a_run_without_room_for_a_state_leaves_the_next_as_a_new_client`, shows the limit, and that the second run says that its verdict is not current.
