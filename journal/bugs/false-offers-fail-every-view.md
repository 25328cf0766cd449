# Offers of pieces that never come make honest leaders' views fail

Status: fixed

- **Found by** a model that read the fetching of [pieces](../../docs/protocol.md#how-a-block-travels), before any release had it.
- **Cause.** A member did not ask the leader for a piece that another member had offered, until that one was overdue. Colluders signed two reports, and then offered every piece, one after another. In the simulator, on fast lines, 30 of them held a seal back for 16.8 s, and 12 for up to 22 s.
- **Fix.** Every 0.9 s comes an open round, in which each rank of sources is asked as if there were no other. The same seals take 1.9 s.
- **A second form.** Colluders claim to hold the whole block, and so share the leader's rank. With 12 of their nodes beside 6 honest ones, a view failed and the seal took 5.7 s. In an open round the leader now has a rank of its own, and it takes 1.7 s.
- **Not chosen.** Trusting only the offers of peers that have delivered, or opening a round only when nothing has come. A colluder passes either by delivering one piece now and then.
- **Test.** `FalseOffers.DoNotKeepMembersFromAskingTheLeader`. The sweep plays the trick as `false-offers`.
