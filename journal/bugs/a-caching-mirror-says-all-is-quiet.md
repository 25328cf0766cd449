# Behind a caching mirror, a dead node said that all was quiet

Status: fixed

- **Found by** a model that checked clients' records, with the manual's nginx recipe. `history alarms` printed no row and exited with 0, while a sound node had the alarm. `explain` called an offline relay verified.
- **Cause.** The proxy served its last answer for as long as the node was dead, and that answer said that it was not behind. After a 304 it also kept a CSV's old headers, which the `ETag` did not cover.
  And the command took an answer without `behind`, as the last release gives, for one that is not behind.
- **Fix.** An answer that is only the node's word about the present is `no-cache`. The `ETag` covers the headers. The command asks on after a list that does not say whether it is behind.
- **Cost.** A proxy no longer carries the load of those routes. The node's own cache and ration do.
- **Tests.** `HistoryRoutes.NoCacheCanGoOnSayingThatTheNodeIsLevel`, and the strangers' answers in `operator.history_test`.
