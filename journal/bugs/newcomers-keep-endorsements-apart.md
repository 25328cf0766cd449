# A restart never completes among many newcomers

Status: fixed

- **Found by** a model, on real nodes. With 10 founders and 400 newcomers, 70% of the regulars endorsed, and no node counted over 20%.
- **Cause.** Only endorsers held endorsements, and they swapped them over the overlay. That is drawn from the whole roster, so they fell into islands.
- **Fix.** Each endorser also links to eight nodes that it draws from the electorate, anew each minute. A node that is asked for a record and has no voice passes its endorsements on, and signs nothing. [The design](../restart-in-practice.md#gathering-endorsements).
- **Cost.** Up to 16 more links from each such node, until the restart.
- **Tests.** `Restart.GathersEndorsementsAmongManyNewcomers` and `ANodeWithoutAVoicePassesEndorsementsOnAndSignsNone` in `tests/lab_sim/restart_test.cc`, and `simulate --restarts --newcomers`.
