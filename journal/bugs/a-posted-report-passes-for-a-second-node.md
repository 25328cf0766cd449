# A posted report made its relay's node say that another node runs its key

Status: fixed

- **Found** by a model that tested release 0.5.0.
- **How it showed.** A program posted a relay's report to another node. `status` on the relay's own node then failed, and told its operator to stop a machine that did not exist.
- **Cause.** Any report that the node had not made counted as a second node's.
- **Fix.** No node signs the long form of a report, so one in that form raises no alarm. The node still renews its ticket.
  A posted report in the short form is byte for byte what a second node without the ticket signs. It rightly raises the alarm, which now names both causes. So does a report in an epoch that the node skips, of which it sees only the roster's note: that belongs to [the open bug](posted-reports-pause-the-log-after-an-outage.md).
- **Test.** `OutsideProbers.LeaveAnImageOfTheNodeNoVote`.
