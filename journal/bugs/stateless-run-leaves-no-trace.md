# A `fetch` that could keep no state can be gone back on

Status: open
Known issue: `fetch` takes an older valid verdict than it last showed, and says that it is not current | The last run had nowhere to write, and this one reaches only stale mirrors | `faults.client_files.a_run_without_room_for_a_state_is_not_gone_back_on`

- **Found by** the model that mended [the default state](default-state-fails-open.md).
- **Cause.** The first run can store nothing, so the second cannot be told from a new client's first.
- **Tried.** A run with nowhere to write takes only the current verdict, so such runs never go back on each other. To refuse them altogether would break every client with a read-only home, and to refuse every first run a stale verdict would keep new clients out between a close and its seal.
