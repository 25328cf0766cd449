# `--recover` failed for good if `stamp/` could not be listed

Status: fixed

- **Found** by a model that read release 0.5.0.
- **How it showed.** With a `stamp/` that was unreadable, or no folder, every start failed with the library's bare error, also with `--recover`.
- **Cause.** A recovery set aside a store that it could not read, but read the stamp like any other start.
- **Fix.** A plain start names the cause and the flag. `--recover` renames such a stamp to `damaged-N`, and keeps the store. It gives up its tickets anyway, so the stamp had nothing to vouch for.
- **Test.** `DataFolder.RecoversFromAStampThatCannotBeListedAndKeepsTheStore`.
