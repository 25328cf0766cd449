# Two fingerprints in one cell of `--exclude` banned only the first

Status: fixed

- **Found by** a model that tested the edges of `directory`.
- **Cause.** Anything after `~` or `=` passed for a nickname.
- **Fix.** A nickname is up to 19 letters and digits, as in Tor. Any other cell is no fingerprint, and is refused.
- **Test.** `TorFingerprint.IsNotTheFirstOfSeveral`
