# `fetch` and `judge` hung if another program had locked the state's folder

Status: fixed

- **Found by** a model that tested the clients, with a state in a running node's data folder, and with `flock DIR fetch`. The last release did not hang.
- **Cause.** The mend for [runs at once](concurrent-fetch-rolls-back.md) locked the folder, and waited for ever.
- **Fix.** It locks a file of its own, which it removes again, and gives up after a minute with a message.
- **Cost.** A `judge` that waits over a minute for another fails.
- **Tests.** `faults.client_files.a_state_in_a_folder_that_another_program_has_locked` fails without the fix.
