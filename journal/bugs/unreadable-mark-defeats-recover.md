# `--recover` failed when the store's count of commits could not be read

Status: fixed

- **Found by** a model that wrote a missing test. With `log.sqlite-synced` unreadable, as after a bad sector, every start failed, also with `--recover`.
- **Cause.** Recovery checked every file but that one, kept the store, and then could not open it.
- **Fix.** The check reads it too, so the store is set aside like any other that cannot be read.
- **Cost.** The node catches up from its peers, though the rest of its store may be sound.
- **Test.** `DataFolder.RecoversFromAStoreThatCannotBeRead`, seen to fail without the fix. It puts a folder in the file's place; no real bad sector was tried.
