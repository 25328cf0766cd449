# New tests of the store and the node had not been seen to fail

Status: fixed

- **Known from** the project's own records.
- **What was done.** 27 parts of their fixes were undone one at a time, in `src/store` and `src/node`. The unit tests caught 24. Reading a copy where nothing can be written has a test on real processes, which fails on the last release.
- **The other two** now have tests that fail without them: `StoreTest.ACompactionThatAReaderCutsShortSyncsWhatItCopied` and `DataFolder.RecoversFromAStoreThatCannotBeRead`.
- **Not done** for the new tests of the protocol, the rule and the clients, nor for the folder's stamp.
