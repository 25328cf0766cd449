# With over f seats gone, the log waits without end

Status: limit

- **Known from** the project's own records. Replacing a committee on a timeout can fork, so it stays, and [a restart](../../docs/restart.md) is the way out.
- **Changed.** A member's `status` says how many seats it has heard from and how many it takes, or how many are in quarantine. A node without a seat gets no lists, and says only that the epoch is overdue, or names the quarantines.
- **Test.** `Quarantine.StatusSaysHowManySeatsAStalledEpochLacks`.
