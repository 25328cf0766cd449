# A `--recover` that failed early left no note, and the next plain start voted

Status: fixed

- **Found by** a model, by reading, and then on real nodes. A snapshot shows no sign but that flag, so its seats could vote twice.
- **How it showed.** A plain start voted at once after a `--recover` had failed on any wrong setting, on missing settings, on a slip in its command line, on a read-only folder, or on one that the service held.
- **Cause.** [The note of doubt](an-interrupted-recovery-is-forgotten.md) was written only after the command line and all settings had been checked, and only into a folder that could be locked and written.
- **Fix.** The note comes first. Each line of the settings is read by itself, to find the folder. If that finds no store, or the note cannot be written there, it is put beside the settings as `node.toml.recover`. Any later start moves it into the folder, or stops if it cannot.
- **Cost.** The packaged service cannot write beside its settings, so after such a failure it stays down until `--recover` is repeated.
- **What no design can do.** A command that names other settings, or can write to neither place, cannot leave a note that this node would find. In the second case it says so.
- **Tests.** `faults.recovery.*`. Its five tests of failures each fail without the fix.
