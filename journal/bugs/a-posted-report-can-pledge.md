# A posted report could carry a pledge

Status: fixed

- **Known** from the restart's own records.
- **Cause.** An outside prober has the relay's key, but knows nothing of what its node has endorsed. One that copied `newest_rules` from a node's report would pledge in every epoch, and so count as a colluder.
- **Fix.** A node refuses such a report, and says which bit to clear.
- **Test.** `Pledges.AreNotTakenInAPostedReport`.
