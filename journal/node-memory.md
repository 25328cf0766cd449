# A large node's memory, its explanations and its first start

Under version 5 a node of 30,000 relays took 330 MB with every route used. One of 100,000 took 9 s for an explanation, and over a minute to start on 10 Mbit/s.
The targets were 240 MB at 30,000 and 600 at 100,000, 5 s and 60 s. The goals were 120 and 350 MB, 1 s and 35 s. [large-node.md](large-node.md) describes the benchmark.

## The guess was wrong

A review by a model counted eighteen files that decode their own state, and proposed one that all share. A heap profile (`heaptrack`, at each local peak) showed that those copies are brief and seldom meet. This is what the peaks held, in MB at 30,000 relays:

| Moment | Live | The largest parts |
|---|---|---|
| Idle | 89 | State 16, draw 16, the history's last timings 15, founders 10, directory 9, reports 6 |
| Judging | 165 | The network 28, a second schedule and draw 15, the standings twice 15, evidence 15 |
| Sealing | 197 | The next state 16, its bytes thrice 35, the block twice 18, the next draw under way 27 |
| Sealing beside an explanation | 276 | The explanation 77 |
| The history beside the store's upkeep and an explanation | 293 | Timings 29, rolls 18, two states and their difference 42 |

So the peak was a sum of things that need not happen together, and no shared object was built. `state_of` gives the node's own state to the three chores that ask about the open epoch.

## What each change gained

Sizes are from the profile or from the structures, since runs of the whole differ by more than most rows.

| Change | Gain at 30,000 |
|---|---|
| The shelf is emptied before the node judges. | 77 MB off the seal's peak |
| The node's own jobs and the store's upkeep take the chores' lock if it is free. | Up to 42 MB |
| Alarms find each relay's drifts when they need them, and hold nothing while they rest. | About 30 MB, and 36 MB |
| The last epoch's timings wait in a nameless file. | 15 MB all hour, for as much written to the disk |
| Copies of a schedule share their partners. | 10 MB in each judging and explanation |
| Accounts keep neither the roster nor the common draw, and free the auditees. | 17 MB held, and 9 more at their peak |
| A large state is packed before the next draw begins, and in one buffer. | About 27 MB of the seal's peak |
| A server drops its state and block once no download goes on. | Up to 18 MB, which an abandoned download held for good |
| A plain directory's order points at its ids. | 2.6 MB |

| Change | Gain at 100,000, one run each |
|---|---|
| A judging leaves its footings and opinions, 26 bytes a relay, and the explanation starts from them. | 8.9 s to 2.7 |
| The history has each score, so an explanation reads one verdict and not 48. | Perhaps 3 s. Not measured, since the benchmark's log has four epochs. |
| A survey is weighed as the sample that it is. | An explanation no longer costs the next preview its survey. |
| A state's pages are compressed. | 35.5 MB to 27, which is 7 s of the line |
| Reading and hashing a state no longer count against the line's ration, and are done once. | A new node from 65 s to 59.5 |
| A helper that refused is asked again. | To 57.8 s. The line is then full but for 10 s. |

## Whole runs

All ran on two cores of a machine with a load of 50 to 170, before the rule's last fit. Those at 30,000 shared one core with their crowd and with the larger runs, at a lower priority.
[The manual](../docs/performance.md#a-node) has the last ones. Three alternating pairs did not fit: release 0.4.0 ran once at 100,000, and its crowd fell behind before the restart. Its figures there are of the routes alone.

| Build | Relays | Peak with every route, MB | Explanation after them, s | New node, s |
|---|---|---|---|---|
| With notes, and the lock | 100,000 | 666 | 2.8 | 65 |
| With small accounts, and the ration mended | 100,000 | 591 | 5.3 | 59.5 |
| With helpers asked again | 100,000 | 637 | 5.1 | 57.8 |
| The same | 30,000 | 276 | 2.3 | 26 |
| With the pause around the close | 100,000 | 612 | 4.0 | 58.6 |

So at 100,000 memory misses its target by a little, and the other two rows meet theirs with no margin. The last peak was an old epoch's explanation, which runs the whole rule.
Version 5's states are 2.7 MB as differences, against 1.0, so a node's disk fills faster. That was seen in two epochs only, and nothing was done about it.

## What failed, or was not built

- **No pause around the close.** With the shelf emptied before each judging, previews and old epochs seemed to need none. But one that has begun runs on beside the judging: 276 and 637 MB. They pause again, now from 20,000 relays on. The last epoch's explanation does not, so in its few seconds it can still meet a judging, and add 2 KB a relay to the peak.
- **Keeping the judging's whole transcript** would explain at once, but adds 130 MB at 100,000 to every seal, asked for or not.
- **Opinions from the next state,** which has them rounded, need no notes. But the rounding hides the sign of a few, and relays that left have none.
- **A node without its founders** saves 22 to 32 MB at 100,000, but only in a network that had them all from the start.

A preview at 30,000 relays was refused, since a stand-in of the survey had more partners than the rule allows. The survey now leaves each relay room.

## What stands between these and the goals

- **Memory.** An idle node of 100,000 has about 260 MB, and a judging adds 220. The network's states, speeches and pair codes are 90 of those. Halving both takes a roster in columns, and a rule that reads standing where it lies.
- **The explanation** draws the schedule again (0.8 s), reads the epoch (0.4 s), lays out the evidence (0.4 s) and runs the proof twice (0.8 s). It also waits for the node's own judging, which in the benchmark's short epochs is a fifth of the time. For 1 s the node must keep the draw and both proofs.
- **A new node** takes in 49 MB, which is 39 s of its line, and then judges. For 35 s it must skip to the state that the last seal names, and fetch the sealed table whole: 30 MB and no judging. That changes when a node is level, and needs the models first.
- **Other calls** (`bench/node/every_call.py`) are within about three times what their signatures, one judging or their bytes cost. The furthest is a page of round trips, which needs only a schedule and pays for the accounts.
