# A renewal blamed the checkpoint for a slow clock

Status: fixed

- **Found by** a model, by reading. The text named the clock, but the code was `CHECKPOINT_TOO_OLD`, so an app would ask for a new checkpoint.
- **Cause.** Every failure of a renewal had that one code.
- **Fix.** It is `WRONG_CLOCK` if a pinned host's checked seal, or a pinned key's checkpoint, is from the future.
- **Tests.** `PinnedHostsTest.ASlowClockIsNamedAsTheCause`, and `PinsTest.OrWhatAPinnedKeyHasSignedLately`, which had demanded the old code.
