# Where the time goes, after serving on the seal

At 30,000 relays on 500 machines, **90% of the nodes now need 8.0 to 8.8 s in a spoiled epoch, against a limit of 2.7, and 2.6 s in a calm one, against 0.37.**
On the same machines release 0.4.0 needed 12.5 to 13.3 s. At 99% it is 8.4 to 9.2 s against 14.0 to 16.4, a ratio of 0.58 where the aim is 0.5.
The long tail is gone, but for the killed. The members' cores are still the bottleneck. [The first run](where-the-time-goes.md) has the method and the terms.

## The questions

1. **Do real queues change the wait?** Until now the line was the lab's, and packets had up to 60,000 bytes. 100 machines with 9,000 relays and 7 seats ran one plan twice, with packets of 1,500 bytes: behind the lab's line, and behind a real cap of 10 Mbit/s. One machine cannot answer that with a core for each node. It cost 24 core-hours.
2. **What have [faster judging](faster-judging.md), [serving on the seal](serving-on-the-seal.md) and [members first](full-size.md) gained together?** The first run's plan with 256 seats ran again on 500 machines, and then release 0.4.0 ran two spoiled epochs there. It cost 234 core-hours.

**Full size is 23,000 machines, and these are 500.** We did not ask for 1,000 again. Each plan ran once, and not in turn with the other.

## Real queues

The programs were those of d06ebe45. The colluders signed two reports from epoch 2 on, and 3% of the machines were dead.

| Line | Calm, at 99% | Two reports, at 99% | Its limit | Honest verified | Minimum less injected, median |
|---|---|---|---|---|---|
| [The lab's](where-the-time-goes-again/100-machines-lab-line.txt) | 1.02 s | 1.51, 1.54 | 0.85 | 94.9 to 95.1% | 0.4 ms |
| [A real cap](where-the-time-goes-again/100-machines-real-line.txt) | 1.03 s | 1.42, 1.71 | 0.85 | 94.4 to 94.6% | 1.2 ms |

So TCP's queues do not change the wait at this size. They cost the probes 0.8 ms and half a point, with 90 relays behind one line in epochs of 75 s.
The cap adds no distance, so TCP saw round trips of 2 ms, and its slow start over long paths is still unmeasured.

## The table

The programs were those of a3307413, with interim weights, and packets had 1,500 bytes. [The whole output](where-the-time-goes-again/500-machines.txt) has every phase of every epoch. Times are seconds from the close until a client has the node's hourly file.

| Epoch | Limit | Half | 90% | Last | Tail | 90% over the limit | Slower machine | Fault | More work, or waiting | Computing, % | System, stolen, lab | Line | Disk | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1: calm, the first table | 0.37 | 2.8 | 3.4 | 4.9 | 1.5 | 9.3 | 7 | 0 | 7, 36 | 20 | 28 | 2 | 0 | 50 |
| 2: calm | 0.37 | 2.5 | 2.6 | 4.3 | 1.7 | 7.1 | 9 | 0 | 21, 20 | 17 | 33 | 2 | 0 | 49 |
| 3: spoiled | 2.68 | 7.7 | 8.0 | 17.3 | 9.3 | 3.0 | 4 | 24 | 20, 1 | 19 | 28 | 2 | 0 | 52 |
| 4: spoiled, in view 2 | 2.68 | 8.5 | 8.8 | 13.7 | 4.9 | 3.3 | 4 | 26 | 18, 2 | 18 | 28 | 2 | 0 | 51 |
| 5: spoiled | 2.68 | 7.8 | 8.2 | 12.7 | 4.5 | 3.1 | 4 | 25 | 20, 0 | 19 | 28 | 2 | 0 | 51 |
| [0.4.0](where-the-time-goes-again/500-machines-0.4.0.txt), 1: spoiled, in view 2 | | 11.8 | 12.5 | 32.5 | 20.0 | | | | | | | | | |
| 0.4.0, 2: spoiled | | 12.0 | 13.3 | 30.8 | 17.5 | | | | | | | | | |

The limit is seven one-way trips (0.37), a round trip to replace the leader (0.11), 354 KB of other reports (0.28), their signatures (0.19) and one judging on the median machine (1.74).
We released the machines before two of 0.4.0's had packed their records, so its rows have 483 of 485, and its output calls those two unfinished.

**Only the hourly file is so early.** Routes that need the node's own judging answered at 13.6 to 15.1 s at 99%, where 0.4.0's did at 13.8 to 15.8.

### Each phase of epoch 3

| Until | Half | 90% | Last up | Last | Mean, s | computing, % | system | stolen | lab | line | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **Members, 191** | 7.48 | 8.32 | 8.69 | 17.27 | 7.56 | 42 | 26 | 13 | 6 | 3 | 0 | 10 |
| lists | 0.31 | 0.38 | 0.72 | 0.72 | 0.32 | 24 | 45 | 18 | 7 | 3 | 0 | 3 |
| proposal | 0.77 | 0.84 | 0.94 | 0.94 | 0.46 | 21 | 33 | 15 | 7 | 5 | 0 | 18 |
| block | 2.30 | 2.57 | 3.65 | 18.42 | 1.56 | 20 | 32 | 13 | 7 | 11 | 0 | 16 |
| notarized | 3.04 | 3.07 | 3.63 | 3.63 | 0.71 | 53 | 26 | 14 | 6 | 1 | 0 | 1 |
| decided | 3.55 | 3.79 | 4.37 | 18.42 | 0.51 | 29 | 39 | 26 | 5 | 0 | 0 | 0 |
| judged | 6.65 | 8.30 | 10.18 | 44.85 | 3.01 | 64 | 19 | 12 | 5 | 0 | 0 | 0 |
| table | 7.41 | 8.05 | 8.36 | 17.03 | 0.92 | 23 | 18 | 5 | 5 | 2 | 1 | 45 |
| fetched | 7.48 | 8.32 | 8.69 | 17.27 | 0.07 | 24 | 24 | 5 | 5 | 33 | 3 | 6 |
| **Others, 294** | 7.72 | 7.89 | 8.17 | 12.22 | 7.72 | 5 | 10 | 3 | 4 | 1 | 0 | 78 |
| table | 7.65 | 7.79 | 8.08 | 12.17 | 7.65 | 4 | 10 | 3 | 4 | 0 | 0 | 79 |
| fetched | 7.72 | 7.89 | 8.17 | 12.22 | 0.07 | 29 | 20 | 4 | 4 | 37 | 3 | 4 |

The others wait for the members, and are 0.25 s behind them. Half of the last tenth were killed, and served about 2 s after their return. Most of the rest were members with more work.

### Clients' requests

| When | Served | Typical, ms | Slowest 1%, ms | Refused or unanswered |
|---|---|---|---|---|
| In the 20 s from a calm close | 43,563 | 29 | 421 | 0.3% |
| From each spoiled one | 38,906 to 39,200 | 28 to 30 | 359 to 416 | 2.4 to 2.8% |
| Otherwise | 841,013 | 27 | 186 | 0.2% |

### The verdicts

In each epoch every living node served the same verdict, and none of 4,664 false claims was accepted. Release 0.4.0 accepted 1.2% and 0.
**The honest verified were 94.7 to 95.6%, so two epochs missed the promise.** Release 0.4.0 had 95.3 and 95.7. In epoch 5 the same world gives 96.4% without packets, and we did not trace that gap. The clients' history was not recorded.

## On one machine, in turn with release 0.4.0

8810b538 and 17068b00 each ran three times in turn on 32 idle EPYC cores, with `driftway-lab run --relays 3000 --nodes 16 --uneven --epochs 2 --epoch-seconds 40 --family spread --seed 5`. These are epoch 2's seconds. Every node has a seat, so serving on the seal gains least here.

| | Two reports: 0.4.0 | Now | Calm: 0.4.0 | Now |
|---|---|---|---|---|
| A client can fetch, at the median node | 0.58, 0.58, 0.53 | 0.59, 0.70, 0.54 | 0.51, 0.37, 0.32 | 0.33, 0.33, 0.32 |
| At the slowest | 1.00, 1.15, 1.14 | 0.75, 0.92, 0.70 | 0.64, 0.69, 0.58 | 0.49, 0.48, 0.42 |
| The verdict's own bytes, at the median node | As above | 0.78, 0.91, 0.75 | As above | 0.52, 0.52, 0.51 |
| Honest verified, % | 99.2 to 99.3 | 98.8 to 99.1 | 99.3 to 99.4 | 98.9 to 99.0 |

So the slowest node is a third quicker, the median one is not, and the verdict's own bytes come 0.2 s later. Neither release accepted a false claim in that epoch. The first calm pair shared its host with other work.

## What stands in the way

| | The measurement | What would help |
|---|---|---|
| 1 | From the block to a member's verdict takes 4.3 s, for a judging of 1.8. Its core also carries two rounds of votes and the openings, with 190 peers each. | Votes that go through a few collectors, and not from all to all. That is also the whole of a calm epoch's excess. |
| 2 | The tunnel, the host and the lab take 45% of a member's time, most of it for packets. | The same. Volunteers' machines have no tunnel, so these figures overstate it. |
| 3 | From the proposal to the block takes 1.5 s, against 0.5. A member exchanges 280 KB of `Have`, `HavePieces` and `GetPieces` each way, for 422 KB of pieces. | Announcing to fewer members |
| 4 | [The judging](faster-judging.md#what-stands-in-the-way) is two thirds of the limit. | Fewer rounds in the network |
