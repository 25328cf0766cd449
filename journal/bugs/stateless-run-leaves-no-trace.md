# A `fetch` that could keep no state could be gone back on

Status: fixed

- **Found by** the model that mended [the default state](default-state-fails-open.md).
- **Cause.** The first run showed a verdict and stored nothing, so the second looked like a new client's first.
- **Fix.** A run that cannot save its state shows no verdict, and names `--state` and `--no-state`. Without `HOME`, as under systemd, the state is in the home folder that the system's list of users gives.
- **Cost.** A client with a read-only home must give one of those options.
- **Tests.** In `faults.client_files`: `without_room_for_a_state_no_verdict_is_shown` and `without_the_variable_home_the_state_is_in_the_users_home_folder`.
