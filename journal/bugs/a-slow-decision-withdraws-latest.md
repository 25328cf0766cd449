# A slow decision made every member of a large network withdraw `latest`

Status: fixed

- **Found by** a model that judged [the narrower promise](../latest.md#proof) for stalls.
- **Cause.** Where the proof takes a quorum's answers, nodes never asked for them, on the ground that such a quorum would have sealed the epoch. But lost views or thin lines can take minutes.
- **Fix.** A node asks if it hears from a quorum.
- **What remains.** A node without a seat hears from few seats, and serves `held`. Thousands calling the roll would hold up the very seal that they wait for.
- **Test.** `CatchingUp.MembersStayLevelThroughASlowDecision`.
