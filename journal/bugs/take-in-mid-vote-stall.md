# Taking in a dead node's relays after voting had begun stopped the epoch

Status: fixed

- **Found by** a model that tested the core. Every seat ran and said `voting`, and the epoch stayed in view 0.
- **Cause.** Votes were remembered for the node. Those that its own seat had cast were never cast by the seats that it took in.
- **Fix.** Seats in quarantine copy votes by themselves, whatever the node's free seats have cast. Taking in a relay no longer holds back the taker's other seats either. No cost.
- **Tests.** `TakeIn.ItEndsAStallAtAnyMomentOfTheVoting` and `TakeIn.TheTakersOwnSeatsGoOnVoting`, which were not run on the old code. The script that found it showed the stall there, and passes.
