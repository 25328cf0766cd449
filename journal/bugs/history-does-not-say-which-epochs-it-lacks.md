# `history` counted the missing epochs, and did not name them

Status: fixed

- **Found** by a model that tested release 0.5.0. For a period that was wholly lost, `round-trips` also said that no epoch had closed in it.
- **Cause.** The routes gave only a count.
- **Fix.** They list the runs in `missing`, and the command prints those.
- **Test.** `HistoryRoutes.AlarmsAreBehindWhileTheNewestEpochsAreUnexaminedAndNameWhatIsMissing`.
