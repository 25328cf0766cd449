# The simulator's checker took a late list for a sign that the node had been there

Status: fixed

- **Found** by the sweep: `simulate --seeds 100588` said that a node had lost nothing, and yet believed that it had.
- **What happened.** A node was down over the close, and an outside prober reported for one of its relays. It started again in the stall, listed, and at the seal suspended that relay's ticket.
- **Cause.** The node was right: an image whose original had reported would see the same. The checker allows that for a node that was away, but took any synced report for attendance, and a late list syncs some.
- **Fix.** A synced report counts only if the process has run since before the close. A report that a node made itself still excuses nothing.
- **Test.** `Tickets.StayWithANodeThatStartsAfterTheCloseAndFindsOutsideReports`. The node [now tells](posted-reports-pause-the-log-after-an-outage.md) a posted report from its original's, and keeps the ticket.
- **Undone.** The node was not right after all: it is [a bug](posted-reports-pause-the-log-after-an-outage.md) that a posted report costs a ticket. With that mended, the checker is as it was, and the test demands the opposite.
