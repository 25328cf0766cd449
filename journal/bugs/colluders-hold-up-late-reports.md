# Colluders who offered a late report held up the block

Status: fixed

- **Found** by a model that timed the close in the simulator. With colluders who offered every report at the close, the proposal came after 2.36 s.
- **Cause.** A leader needs every report that f + 1 lists name. Gossip asks one or two peers for each, and waits 2 s for them.
- **Fix.** The leader asks up to four more members that offer it. [The proposal then came after 0.60 s](../piece-grid.md#reports-that-the-leader-lacks).
- **Test.** `InsistingLeader`, and `Wait.ALeaderAsksMoreMembersForALateReportThatItsBlockNeeds`.
