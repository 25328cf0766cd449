# `init --fleet` took minutes for a large fleet

Status: fixed

- **Found by** a model that timed it: 7.2 s for 1,000 relays, and the run of 30,000 was given up.
- **Cause.** Each key and its folder were synced by themselves.
- **Fix.** Over 100 keys are written as drafts, synced together, and then given their names. It now takes 0.5 to 0.9 s, and 8.5 to 9.7 s. The old and new runs were not alternated.
- **Test.** `bench/node/commands.sh` times it. `KeyFile.ManyAreWrittenTogetherAndReplaceOnlyDrafts` shows that no key is replaced.
