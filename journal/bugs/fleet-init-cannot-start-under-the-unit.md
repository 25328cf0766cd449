# A node with `init`'s default data folder could not start under the package's unit

Status: fixed

- **Found by** a model that tested the operator's tools, with a read-only mount in place of systemd. The manual's `init --fleet` gives no `--data`.
- **Cause.** The unit made all of /etc read-only.
- **Fix.** It lets the node write to that folder too. It was not run under systemd.
- **Test.** `operator.install` holds the unit against the folder that `init` chooses.
