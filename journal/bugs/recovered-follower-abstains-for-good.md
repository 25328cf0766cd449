# A follower that started with `--recover` stayed in quarantine

Status: fixed

- **Known from** the project's own records. It had no key to sign a nonce with, and the simulator's check passed over it.
- **Fix.** A quarantine belongs to a key, so a node without keys has none. The check has lost its exemption. No cost.
- **Test.** `Quarantine.AFollowerHasNothingToForget`, which was not run on the old code.
