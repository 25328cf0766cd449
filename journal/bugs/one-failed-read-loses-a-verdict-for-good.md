# One failed read kept a verdict out of an archive, or out of a rebuilt history

Status: fixed

- **Found by** a model, by reading, and shown in the tests below.
- **Cause.** An archive's search for missing verdicts warned of a read that failed, moved on, and stored how far it had come. And the copy that replaces a damaged history took a failed read for a lost entry, though that file may hold epochs that the log has dropped.
- **Fix.** The archive tries such an epoch again once an epoch, and its stored place does not pass it. The copy is given up at a failed read, and begun again later. Only after ten failed tries does a read count as damage, as elsewhere in that file.
- **Cost.** An archive with a lasting fault in an old epoch warns of it once an epoch, and each start searches again from there.
- **Tests.** `Retention.AnArchiveJudgesAnEpochThatItOnceFailedToRead`, and `IndexFileTest.LosesNothingToAReadThatFailsWhileItIsMadeAgain`.
