# A mirror that missed a restart stops the renewal of an old checkpoint

Status: fixed

- **Found by** a model that read the code, and shown by another on real nodes. `checkpoint` said that old keys had leaked.
- **Cause.** If a restart's base ends a term, a stale mirror shows the handover from it. The vouched line leaves that committee out, so it passed for a rival history. So did an orphan's successor, and the committee of a record that was passed over.
- **Fix.** Such a committee is no rival if the mirror's history ends with it.
- **Tests.** `NorDoesOneThatMissedARestartFromTheEndOfATerm` and `NorOneWhoseOrphanHasEndedATerm` in `tests/client/renewal_test.cc`.
