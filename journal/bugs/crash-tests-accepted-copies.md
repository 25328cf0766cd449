# The store's crash tests accepted copies

Status: fixed

- **Found by** a model that checked changed tests.
- **Cause.** They stand in for a crash by copying the folder. Once copies were refused, they opened it with `Copies::kAccept`, so a crash that made a node take its own folder for a copy would have passed.
- **Fix.** The copy links the stamp, which keeps its inode as a crash does, and opens as a node would. With the stamp planted before the commit, the eased tests passed, and `StoreTest.APowerCutAtAnySyncIsNoDamageEvenIfItTearsTheMark` now fails.
- **A store that the earlier release made anew.** The first version of that test made a store with no head, which no release does, so it was rightly replaced. It now commits to and reopens each store that it accepts, and refuses one of epoch 0 too.
  In a single try, a store that 0.2.0's real `--recover` made beside this release's mark opened with no flag, until [stores got ids](backup-over-a-fresh-store-votes-again.md).
- **Two fault tests** had each lost a plain case to a harder one: `fetch` of a held verdict without `--diagnostics`, and `doctor` with all ports free. Both are back.
