# `history alarms` said all clear for epochs that it never examined

Status: fixed

- **Found** by a model that tested release 0.5.0. A node that had just joined gave no row and status 0, while others had `went-dark`.
- **Cause.** `behind` asked only whether the newest verdicts were in the history. An epoch is examined only with the five before it, which a node that has skipped lacks.
- **Fix.** The list of alarms is behind if its period ends with unexamined epochs, other than the one that was just sealed. The command then tries other nodes, and exits with 1.
- **Test.** `HistoryRoutes.AlarmsAreBehindWhileTheNewestEpochsAreUnexaminedAndNameWhatIsMissing`.
