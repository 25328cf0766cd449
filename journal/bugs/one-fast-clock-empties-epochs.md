# One fast clock beside f false lists emptied epochs

Status: fixed

- **Known from** the project's own records, as a regression of 9c23d1a.
- **Cause.** The next close follows the median of the lists' times. With f + 1 late ones it was far away, and was given up at once.
- **Fix.** A member that has seen a quorum keep the epoch open long after its own clock closed it states the logged close. No cost.
- **Test.** `Cutoff.OneFastClockBesideFFalseListsEmptiesNoEpoch` fails without it.
