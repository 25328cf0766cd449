# After a short pause a node serves the verdict before as `latest`, for a moment

Status: open
Known issue: `latest` is an epoch behind until the node has fetched the seal, under 0.1 s in the runs | it was paused over a seal for under a minute | `CatchingUp.ANodeThatWasBrieflyPausedOverASealStillSaysThatItIsCaughtUp`

- **Found by** a model that tested the links, in 5 of 5 pauses of 7 s with 6 s epochs, for 20 to 80 ms. b1e7676 does the same.
- **Cause.** A node takes only a gap longer than a link's silence, 62.5 s with hourly epochs, for a pause.
- **Not tried.** A shorter bound would take a slow disk for a pause, and stop the node's votes until it is confirmed again. No bound removes the gap, since every node learns of a seal some time after the first.
