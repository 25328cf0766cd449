# `directory` signs an older edition as new

Status: fixed

- **Found by** a model. With an edition as `--directory`, an older copy that had not yet expired undid a ban, a new key and a join, with status 0.
- **Cause.** A signed source was taken for a current one. Only the date of Tor's list was noted and compared.
- **Mended.** An edition notes when the one that it copies was published. A source that would change anything is doubted if it is older than that, or if its Tor list is. Without such a note, the last edition's own date counts. A source from the future is refused.
- **Test.** `DraftFromCsv.DoubtsAnEditionThatIsOlderThanTheOneThatItLastCopied`.
