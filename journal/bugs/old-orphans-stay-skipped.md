# A node that was away calls a saved report `skipped` for good

Status: fixed

- **Found by** a model, on real nodes. All its peers had the orphan. A node that joined later did the same.
- **Cause.** An orphan was fetched only while it was recent or in the node's share, and the route took a missing block for the fate `skipped`.
- **Fix.** `OrphanSearch` asks for each possible orphan's certificates, however old, and for its committee if that is lacking. The route states no fate until the node has asked, nor while it has a decision without its block.
- **Cost.** Nine small requests an epoch for each stalled epoch that was never sealed. For some seconds after a start or a restart, a question about a stalled epoch's report gets a 503.
- **Tests.** `Restart.LeavesAnOrphanThatEveryNodeLearnsOfHoweverLate` in `tests/lab_sim/restart_test.cc`, and `ANodeThatDoesNotKnowAReportsFateStatesNone` in `tests/node/restarted_log_test.cc`.
