# A quarter to half of the history campaigns failed by chance

Status: fixed

- **Known from** the project's own records.
- **Cause.** A run of 240 relays was compared with controls that had other beacons and other noise. The excuses that this needed also let real losses pass: ten relays lost for an epoch were caught in 5% of trials.
- **Fix.** The campaign compares each run with its *twin*: its own log, judged again with the faults' damage mended. [lab/history](../../lab/history/README.md#the-checks) defines it. Runs on separate machines keep their controls.
- **Cost.** The twin shares the rule and the lab's world with the nodes, as controls did. A bound that fails is tried against up to 32 twins.

| Bound | Against controls | Against the twin |
|---|---|---|
| 5 points fewer verified, or 10 more accepted, in a whole epoch | Excused if they made the same errors in any of up to 189 epochs | Excused if a twin does in that epoch |
| Over five new errors | New to all those epochs | New to that epoch |
| On average | 3 and 10 points, and up to 9 and 10 in a short run | 2.5 and 8 points |
| Liars in an epoch with a fault | Not compared | 10 points |
| Against the run's own start | Not at 9,000 relays | At every size. Otherwise the same. |

Losses inside the old bounds were sometimes caught with the help of chance: five relays of 196 in one epoch in 15 to 20% of trials, and three liars in 12 to 24%. They no longer are.
If they last, they now always are, where they were in 51 to 70%. The twin skips the epochs that the run left incomplete, so credit that those would have earned is not missed.

## What was run

All on a machine whose load was three to seven times its cores.

| Run | Result |
|---|---|
| The campaign's 22 scenarios and two with no fault, at 32e2ee4: 475 epochs, 122 of them whole ones after a fault | No violation |
| `floods` in both clusters, `third-wide_area`, `liars-upgrade`, `twelve-outages` and `stalling-outages` | No violation |
| `liars-everything` | One, which is [a bug](new-key-forfeits-a-directory-slip.md). |
| Five scenarios again, after later changes to the store, beside a cluster of 50 nodes that starved them | One, in `liars-bad_disks`: six errors that the twin lacks. The 99th percentile of lateness had gone from 3.1 to 6.6 ms, and mending that epoch alone restores five of them. So it is [starved probes](starved-probes-cost-verdicts.md). |
| Planted in the rule: an `offline` epoch wipes a relay's standing (`liars-catching_up`) | Caught in all three whole epochs, and on average. In one, only the count of new errors broke the twin's bounds. |
| Planted in the nodes: after a restart, times are 25 ms late | Caught likewise |
| The same with 6 ms | Passed. It cost at most two relays an epoch. |

The twin was shaped on the records of the campaign and of `outages`, so they do not measure its false alarms. Three earlier forms each had one. Mended times without noise, and a single twin, verified ten relays that
hang on a millisecond. A twin that judged the run's incomplete epochs met a bad hour of the world that the run had missed. The first planted fault was judged by the form with a single twin.
`liars` is still held to its own start with no excuse, which chance could break, and did not here.

**Tests.** `TwinTest.MendsLostAndLateTimesFromTheFirstFaultOn`, `TwinTest` in `accuracy_test.py`, and two in `history_test.py`.

## Checked by a model that did not write it

It was less strict in three ways, which [are mended](twin-passes-small-losses.md). The bounds above are those from before that.
