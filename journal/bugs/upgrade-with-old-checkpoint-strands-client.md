# A current client was stranded by an expired checkpoint that its state did not remember

Status: fixed

- **Found by** a model that tested the clients. It had refreshed an hour before under the last release, and upgraded from a package that was over 30 days old. The last release fails too.
- **Cause.** A state was linked to a checkpoint only by its own list of former committees, which the last release did not keep, and which starts at the state's own checkpoint.
- **Fix.** If the checkpoint has expired, `fetch` follows its handovers, and takes a default state that they lead to.
- **Cost.** It downloads those handovers once.
- **Tests.** `faults.client_files.an_expired_checkpoint_finds_a_state_that_does_not_remember_it` fails without the fix.
