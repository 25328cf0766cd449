# An alarm never fired if the scraped node was down over two closes

Status: fixed

- **Found by** a model that tested real nodes. The node listed the alarm after it had caught up, but `/metrics` never had it.
- **Cause.** The metrics showed only the newest examined epoch.
- **Fix.** Each alarm that a node has raised since its start is also shown for an epoch's length from its first scrape.
- **Cost.** A node that makes its history anew fires old alarms once more. A late alarm is still lost if the node restarts between finding it and the next scrape.
- **Tests.** `HistoryRoutes.AnAlarmThatIsFoundLateIsInTheMetricsForAnEpochFromTheFirstScrape`
