# The history campaign starved its own clusters

Status: fixed

- **Found by** a model that ran `release-check` on a machine that did nothing else. Four runs never had a whole epoch, and one paused for tickets.
- **Cause.** The clusters shared their cores, and closed in the same second. Those that sealed first began to probe at real-time priority, which held up the others' closes for seven seconds.
- **Fix.** Each run has four cores of its own.
- **Cost.** Fewer run at once, so `short` and `rest` should each take about five minutes longer.
- **Test.** None in CI, since it takes the whole campaign. [The runs](../outside-check.md#the-checks-starved-themselves) that had failed pass on such cores.
