# One run as root locked a service's user out of its state

Status: fixed

- **Found by** a model that tested the clients. The last release did not do it.
- **Cause.** A replaced file kept its mode, but took its writer's owner and group.
- **Fix.** It keeps those too, as far as the writer may.
- **Cost.** None.
- **Tests.** `WholeFile.KeepsItsOwnerWhenRootReplacesIt` fails without the fix. It is skipped where the tests may not give files away.
