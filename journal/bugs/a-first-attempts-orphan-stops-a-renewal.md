# A pinned host with a restart's first attempt stopped a renewal

Status: fixed

- **Found by** a model, by reading, and then shown in a unit test. A restart takes two attempts, and the first committee had sealed its first epoch after all. One host of three serves that orphan, and no client could renew.
- **Cause.** A host [counted as behind](../lagging-pinned-hosts.md) on an orphan only if a handover had seated its committee.
- **Fix.** It also does if a restart seated it, it has sealed only once, and the later history has a later attempt from the very same sealed base. That takes the same electorate's quorum, so old committees' keys gain nothing.
- **Tests.** `PinnedHostsTest.OneThatHoldsTheOrphanOfARestartsFirstAttemptStopsNothing`, and `NorDoesARestartFromAForgedBasePassThatOneOver`.
