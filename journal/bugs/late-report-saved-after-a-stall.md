# A report can be saved after the announced close

Status: fixed

- **Known from** the project's own records, and shown in the simulator. An epoch opens after its close, and a colluder gossips a report before the members list. All nodes still agreed, and the header's `cutoff` was true.
- **Cause.** A member that was down must gather reports before it lists, or timely ones would be refused. Nothing in a report says when it was sent.
- **Fix.** A member that had the schedule only after the close lists no report, unless over a third of the roster have reported, which colluders cannot bring about. After a stall every honest member is such, so no report has f + 1 lists. If an honest quorum was up in time, f + 1 of its members are in any quorum of lists, so no timely report is lost. No block's validity changes.
- **Cost.** If nearly all members were away from before an epoch opened until after its close, and at most a third reported, those reports are refused. The epoch would be incomplete anyway. Members of the last release still list late reports.
- **Tests.** `Cutoff.AnEpochThatOpensAfterItsCloseSavesNothingThatIsGossipedThen`. `Cutoff.MembersThatWereDownForAWholeEpochStillSaveItsReports` guards the exception.
