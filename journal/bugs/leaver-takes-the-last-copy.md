# A leaver could be switched off with the last copy of an old block

Status: fixed

- **Known** from the project's own records: a block was lost if its keepers left faster than others fetched it.
- **Cause.** `safe to remove` did not ask who else held the node's blocks. And since nobody draws a node that has left the roster, nobody could fetch from it.
- **Fix.** A node whose relays have all left asks all 64 of its draws what they hold, and tells them what it holds. It is `safe to remove` once each of its epochs is with 12 keepers, or with most of the relays drawn. Only nodes in the roster count, and they wait likewise when they leave.
- **Cost.** By arithmetic, a leaver runs up to about half a day longer in an old network of 9,000 nodes, and no longer in a small one. It keeps up to 64 more links meanwhile, and waits for good while half of a small roster is down.
- **Tests.** `Retention.ALeaverIsNotSafeToRemoveUntilOthersHoldWhatOnlyItHad`.
