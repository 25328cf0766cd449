# After an upgrade, two nodes of one release gave different alarms

Status: fixed

- **Found by** a model that checked clients' records. A country went dark over two epochs, and a node that was upgraded afterwards never showed the alarm.
- **Cause.** The signs had changed, but the history did not record by which version an epoch was examined.
- **Fix.** It lists the epochs that this version has examined. For any other, the node works out the signs that need only claims and findings, which it has for good, and keeps the two that came from round trips.
- **Cost.** One pass over the history after an upgrade, on a quarter of a core. An epoch within five of a gap keeps its old result.
- **Tests.** `History.ThatAnEarlierVersionExaminedGetsThisOnesAlarmsThoughItsEpochsAreGone`.
