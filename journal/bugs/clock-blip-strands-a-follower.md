# One leap of the clock stranded a follower that had no state, or rolled it back

Status: fixed

- **Found by** a model that tested the clients. The clock was 40 days ahead for 3 s.
- **Cause.** A client whose committee looked too old started again from its file, whatever that held.
- **Fix.** It takes the file only if that is not too old, and keeps what it knows if that descends from the file's committee.
- **Cost.** None.
- **Tests.** `FollowerTest.ForgetsNothingWhenItsClockLeapsAheadForAMoment`.
