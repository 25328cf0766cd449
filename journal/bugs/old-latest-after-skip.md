# After a skip, a node serves an old verdict as `latest`, or none

Status: fixed

- **Found by** two models, one that tested the core and one that checked clients' records (as `skip-loses-latest`).
- **Cause.** A skip kept the old `last_complete`, though it could pass over complete epochs, and nothing mended it. `status`, the health check and retention read the same value.
- **Fix.** Until the skipped seals show which epoch was the last complete one, the node is not caught up and names none. It fetches them newest first, also during a stall, and fetches and judges the first that is complete. This needs nothing of the peer, which may be old or lying.
- **Cost.** 503 for as long as that takes. The node votes meanwhile.
- **Tests.** `CatchingUp.ANodeThatSkipsTheLastCompleteEpochJudgesItBeforeItServesALatest`. Both scripts that found it pass.
