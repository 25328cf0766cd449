# The targets of scale, and how far we came

The target is 30,000 relays on machines with one core, 1 GB and 10 Mbit/s, and no collapse at 100,000. Each row has a figure that we needed, and one that we wanted.
**Most of the needed figures for a node's cost, and both for the wait on real processes, are missed.** Those waits, and a node's CPU, are worse than in 0.3.0 (12eaaee).

Waits are at 99% of the nodes. † marks a figure from an earlier build of version 3, on a busy machine, which was not taken again.

| | 12eaaee | Now | Must | Goal | Runs | What stands before the goal |
|---|---|---|---|---|---|---|
| Wait, 9,000 relays on 100 nodes, s | 1.3 to 1.4 | **1.6 to 2.1** | 1.0 | 0.6 | 3 each, in turn | The seal comes at 1.0 s, and serving it takes 0.5 s more on shared cores. |
| The same with faults | 3.6 to 11.8 | **4.5 to 4.7** | 2.6 | 1.6 | 3 each, in turn | 0.6 s for a new leader, 1.7 s for the block and the votes, and 1.8 s until 100 nodes on 32 cores have judged and sealed |
| Spoiled, 9,000 on 300 nodes | No seal | 4.3 to 4.7 | 6 | 3 | 4 seeds | [Two or three steps of offer, request and answer](block-transfer.md#what-stands-before-3-6-and-20-s), and then the nodes without a seat |
| Spoiled, 30,000 | | 5.1 to 7.3 on 100 nodes, 8.3† on 400 | 12 | 6 | 4 seeds, 1 | The same, and 2.5 s of judging. [500 real machines](separate-machines.md) took **16 to 17 s**. |
| Spoiled, 100,000 on 64 nodes | 113 at 90,000, with two reports alone | 21, 37 | 45 | 20 | 2 seeds | Three or four views are lost. The slowest members get the block late, and we do not know why. |
| Mean refresh at 9,000, KB | About 190, calculated | 36 | 40 | 20 | 1 seed | Signatures, keys and new relays alone take 23. |
| The same at 30,000 | About 600, calculated | 69 to 70† | 85 | 40 | 2 seeds | They take 41. |
| Useful output at ten times the capacity | 40% | 98.6% on sockets, 87%† in the simulated crowd | 85% | 95% | 1 each | Met on sockets for HTTP's bytes. With the packets' headers, refusals bring it to 79%. |
| A node at 30,000: CPU an epoch, s | 6.1 to 6.2 | **7.1 to 7.2** | 5 | 3 | 3 each | [Signatures and the rule](large-node.md#what-stands-in-the-way) alone take over 3 s. |
| Bytes in, MB | 14 to 15 with headers | **7.3**†, or **12** with headers | 6.5 | 4.5 | 1; 3 each | Reports and dealings alone are 6.0. |
| Disk kept, MB | 10.8 to 10.9 | **6.6**† over 23 epochs, **7.3 to 7.4** over 8 | 6 | 4 | 1; 3 each | A block alone is 5.2. |
| Memory with every route, 30,000, MB | 452 to 461 | **341 to 377** | 300 | 150 | 3 each | An explanation is held while the node judges, and the roster has many copies. |
| The same at 100,000 | 1,463 to 1,534 | **820**† | 800 | 400 | 3, 1 | The same |
| Restart at 100,000, s | 20.2 to 20.6 | 3.0 to 3.1† | 4 | 3 | 3 each | Not profiled |
| New node at 100,000, s | 164 to 175, with three peers | **63 to 105**†, with two | 60 | 35 | 3 each | A state and a block take the line 45 s. |

## Two reports on thin lines

This is [the run that had no seal](bugs/two-reports-stall-thin-lines.md), with 9,000 relays on 300 real nodes. It ran the source of 8c80c6f7 on 32 quiet cores, in the order shown.
Each run saved all 9,000 reports in the first view, and all 300 nodes served one verdict. The epochs were really spoiled: the median member needed 0.8 s or more from proposal to block, and a calm epoch needs none.

| Lines | Decided, slowest | Sealed, slowest | Served: median | 99% | Slowest | Verified | Accepted |
|---|---|---|---|---|---|---|---|
| 100 Mbit/s, and a tenth at 10 | 4.6 s | 13.3 | 17.5 | 19.2 | 19.4 | 98.75% | 0 |
| 10 Mbit/s | 4.6 | 12.3 | 15.7 | 17.0 | 17.0 | 99.08% | 0 |
| 2 Mbit/s, and a tenth at 10 | 8.8 | 15.2 | 19.4 | 21.6 | 21.7 | 98.77% | 0.07% |
| 10 Mbit/s | 4.5 | 11.5 | 15.8 | 17.2 | 17.5 | 99.08% | 0.07% |
| 10 Mbit/s | 5.0 | 12.3 | 16.6 | 18.0 | 18.1 | 99.06% | 0.29% |

The bounds were 10 s more than on fast lines at 10 Mbit/s, and a minute more at 2. Both hold. Most of the time after the decision is 300 nodes sharing 32 cores.

## The wait on 100 nodes

12eaaee and 09db97e3 ran in turn on 32 quiet cores, with [the manual's commands](../docs/performance.md#the-wait). All twelve runs passed the lab's checks. Figures are the median and 99%, in seconds.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| No faults, 12eaaee | 1.37, 1.41 | 1.29, 1.35 | 1.13, 1.26 |
| No faults, now | 1.49, 2.08 | 1.52, 1.58 | 1.49, 1.58 |
| Faults, 12eaaee | 3.75, 3.85 | 10.19, 11.76, in view 4 | 3.49, 3.58 |
| Faults, now | 4.63, 4.71 | 4.29, 4.50 | 4.54, 4.60 |

Killed nodes took 13.6 to 14.2 s in 12eaaee, and 11.8 to 12.6 s now. A round takes 13% more CPU now.
The next table has the median member's milliseconds to each step, as the middle of the three runs.

| | Lists | Proposal | Block | Notarized | Decided | Judged | Sealed | Served |
|---|---|---|---|---|---|---|---|---|
| No faults, 12eaaee | 97 | 170 | 171 | 393 | 513 | 584 | 898 | 1,254 |
| No faults, now | 140 | 283 | 283 | 494 | 603 | 683 | 984 | 1,486 |
| Faults, 12eaaee | 164 | 854 | 1,204 | 1,909 | 2,084 | 3,069 | 3,457 | 3,714 |
| Faults, now | 356 | 646 | 1,381 | 2,245 | 2,413 | 3,720 | 4,106 | 4,495 |

So a calm epoch loses 0.1 s before the proposal, and 0.15 s after the seal. With faults, the block takes 0.7 s from the proposal where it took 0.35, and judging takes 1.3 s where it took 1.0.

## Spoiled epochs in the simulator

These are `network_bench` at 8786e39d, which is before the rule's last mends. [lanes.sh](scale/lanes.sh) ran them beside the next section's runs, each on its own core. Cells are the median and 99%, in seconds.

| Relays, nodes | Seed 11 | 12 | 13 | 14 |
|---|---|---|---|---|
| 9,000, 300 | 3.42, 4.41 | 3.46, 4.56 | 3.21, 4.32 | 3.48, 4.70 |
| 30,000, 100 | 5.34, 6.33 | 6.00, 6.75 | 6.05, 7.31 | 4.79, 5.05 |
| 30,000, 400 | Stopped | | Stopped | |
| 100,000, 64 | 15.9, 21.2, in view 3 | 34.5, 36.6, in view 4 | Stopped | Stopped |

We stopped runs when their real time ran out: after 620 s for seed 11, and 395 s for seeds 13 and 14. They give no figure. An earlier seed took 26 and 30 s at 100,000.

## One relay's node

`volunteer.py` ran with three peers, on seeds 1 to 3. The three of 12eaaee ran at once, and then the three of 8786e39d, so **they did not alternate.**

| 30,000 relays, 8 epochs | 12eaaee | 8786e39d |
|---|---|---|
| CPU an epoch, s | 6.11, 6.09, 6.16 | 7.18, 7.06, 7.09 |
| In an epoch, with headers, MB | 14.3, 14.6, 13.5 | 12.3, 12.0, 11.6 |
| Disk an epoch, MB | 10.87, 10.87, 10.78 | 7.36, 7.39, 7.28, of which the verdict is 1.2 |
| Peak memory, MB | 202, 211, 198 | 212, 218, 215 |
| With every route | 456, 452, 461 | 341, 354, 377 |
| Restart, s | 6.31, 6.15, 6.36 | 0.88, 1.08, 1.03 |
| New node, s | 44.8, 59.5, 41.7 | 18.8, 19.6, 19.4 |
| `export`, s | 5.0, 5.2, 5.4 | 5.6, 5.7, 5.7 |
| `recompute`, s | 5.1, 4.6, 4.8 | 5.4, 5.9, 5.7 |
| First explanation, s | | 2.2, 2.2, 2.2 |
| An explanation after all other routes, s | 1.6, 1.8, 1.5 | 2.9, 3.1, 3.6 |
| First preview, s | | 1.1, 1.2, 1.6 |

| 100,000 relays, 2 epochs | 12eaaee | 8786e39d |
|---|---|---|
| CPU an epoch, s | 16.6, 15.2, 16.9 | 19.7, 19.9, 20.3 |
| In an epoch, with headers, MB | 72, 70, 71 | 45, 39, 46 |
| Peak memory, MB | 574, 550, 566 | 605, 605, 626 |
| First explanation, s | | 13.0, 11.0, 11.0 |
| An explanation after all other routes, s | 6.7, 6.3, 5.7 | **31, 35, 31** |
| First preview, s | | 4.3, 4.3, 5.2 |
| Memory with every route, MB | 1,499, 1,463, 1,534 | Stopped before this |
| Restart, s | 20.3, 20.2, 20.6 | |
| New node, s | 164, 172, 175 | |
| Disk an epoch, MB | 34.1, 34.0, 34.0 | |

The explanation of over 30 s was not traced. It may have waited for the node's own judging, or for its turn.

## Smaller figures

| Figure | Runs | Before |
|---|---|---|
| Schedule and verdict on files, 9,000 relays | 0.90, 0.74 s at 8786e39d. On a busy machine at 8c80c6f7: 1.02, 0.82, 0.63 | 0.5 to 0.6 s in 0.2.0 |
| The same for 90,000 | 11.4, 8.9 s. Busy: 10.0, 11.8, 11.4 | 5.5 to 5.7 s |
| A new node on a year's log, with its three peers on the same core | 6.9, 7.7, 7.5, 8.1 s at 100 Mbit/s, and 16.6, 16.7, 17.0 s at 10 | 5 to 8 s, and 14 to 18 s, in 0.1.0 |
| Excess with 500 relays, median and 99% | 0.056, 0.157; 0.055, 0.155; 0.060, 0.171 ms | 0.06, 0.10 ms |

`catch_up.sh` had stopped working, since its log was dated 1970 and nodes refuse so old a committee. It now has today's date and a checkpoint.

These figures of earlier releases left the manual, because they were not taken again.

| Figure | Then | Floor | Command |
|---|---|---|---|
| Whole verdicts from one core, in 0.1.0 | 2,700 a second | 2,800 from nginx | `bench/http/against_nginx.py` |
| A node with a seat and all its links, at 9,000 relays, in 0.1.0 | 12 s, 9 MB of traffic, 66 MB of memory | | [`--lone-seats 256`](first-release.md#a-volunteers-node) |
| CPU for each of 500 relays | 28 to 30 ms an epoch | 15 ms | `driftway-lab run --relays 9000 --nodes 18 --seats 32 --epochs 1 --epoch-seconds 60 --warm-up-seconds 12 --out DIR` |
| Excess beside 60 downloaders | 0.34, 2.1 ms | 0.24, 1.1 ms | `bench/node/probes_beside_downloads.sh` |

We tried the last with all 20 nodes on one core, which voided it. The medians were 2.7, 3.3 and 3.2 ms with downloaders, and 5.9 ms with none.
