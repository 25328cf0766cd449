# A decline looks just like a censor

Status: limit

- **Known from** the design of [lapsing places](../lapsing-places.md), by a model.
- **Why it stays.** Relays that stop and relays that are cut off leave the same log. So a rule must stall in a decline, or follow a censor.
- **What each side costs.** A decline of 0.5% a day or more stops the log, unless maintainers unlist the dead. A censor who keeps ever more relays cut off for over three months can bring the colluders to a fifth of the regulars, and then further.
- **Tests.** `Lapses.CannotFollowAQuickDecline` and `Lapses.LeaveTheColludersUnderAFifthForThreeMonthsOfAnyCensorship`.
