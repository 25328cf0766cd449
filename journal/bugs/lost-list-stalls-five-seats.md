# A list that outlived its disk stopped an epoch of five seats

Status: fixed

- **Found by** a model that tested the core. A node with three of five seats listed a report that only it had, and lost its disk. No leader ever proposed.
- **Cause.** A quorum's lists had to include f + 1 of the lost node's, which made the lost report compulsory.
- **Fix.** From view 3, a leader signs new lists for its own seats in quarantine, without what it lacks. No cost.
- **Tests.** `Quarantine.AListThatOutlivesTheOnlyCopyOfAReportHoldsUpNothing` fails without it. The script that found it still ends with the log stopped, now for another reason: it has seven relays, so three seats and one colluder could be a quorum, and that is [the pause](copied-votes-can-fork.md).
