# Running on separate machines

Until now every run shared one kernel. SIGKILL stood in for a power cut, and the wait for a verdict mostly measured nodes
competing for cores. These runs used rented virtual machines with one AMD EPYC core each, and two to four for the largest
nodes. Their traffic goes through tunnels that run on those same cores. Real round trips were 1.2 to 1.7 ms at the median.
The figures for speed are in [first-release.md](first-release.md). Every run had seed 1.

## Getting machines

Eight requests failed before one for 12 machines was met. That cluster was grown three times. Of the 988 machines added, 63
never started, and their places could not be refilled in time, so the steps were 44, 236 and 937 and not 50, 250 and 1,000.
The last step took 13 minutes to start. Runs 1 to 16 cost about 885 core-hours. Later requests, for up to 62 machines, were each met
within a minute, and runs 17 to 21 cost 194.

## Every run

| | Machines | Commit | What was done | Result |
|---|---|---|---|---|
| 1 | 12 | ab54cde | 3,000 relays, 60 s epochs, no faults | **92.0% verified** in the one epoch that we read. The cores were full: see A. |
| 2 | 112 | 05609d9 | Runs 3 to 6 | Started too late to measure the real paths, and abandoned within a minute |
| 3 | 16 | 05609d9 | 9,000 relays, one real hour | Passed |
| 4 | 40 | 05609d9 | 3,000 relays, 15% colluders, power loss and partitions, 35 epochs | **13 violations of Accurate**: B. No other. |
| 5 | 12 | 05609d9 | 256 relays, colluders in f seats, the same faults, 34 epochs | **8 violations of Accurate**: C. No other. |
| 6 | 44 | 05609d9 | 9,000 relays, downloads, an even partition | No violation |
| 7 | 44 | 05609d9 | The same with stalling colluders, and the leader and 5% killed at each close | No violation |
| 8 | 236 | 8dc3212 | As 6 | No violation. `merge` failed until we named both epochs that the partition touched; we had named one. |
| 9 | 40 | 8dc3212 | As 4, after the node had changed; the faults closer together | **14 violations of Accurate**: B. No other. |
| 10 | 12 | 8dc3212 | As 5, likewise | No violation |
| 11 | 236 | 8dc3212 | As 7, while 633 more machines joined the tunnels | No violation |
| 12, 13 | 40 each | 05609d9, 8dc3212 | As 4 with no faults, 12 epochs, as controls | Both fall below 95%: B. We read one node's record of each. |
| 14 | 937 | 32c467b | As 6. One side kept a quorum. | No violation. One download of 11,244 failed. |
| 15 | 937 | 32c467b | As 7, for one epoch | **2 violations**: D. Three downloads of 2,811 failed. |
| 16 | 8 | 32c467b | 240 relays, packets of at most 1,500 bytes, power loss and partitions | No violation |
| 17 | 12 | 39bc6e9 | As 5, with the faults [below](#the-faults-at-9000-relays) and epochs of 45 s, 23 epochs | **5 violations of Accurate**: C. No other. |
| 18 | 50 | ab111f5 | 9,000 relays, 15% colluders, those faults, 23 epochs | No violation |
| 19 | 25 | ab111f5, with the lab of a3b1088 | The probe storm and the spread schedule, seven cases once each | [probes.md](probes.md#the-storm-on-separate-machines) |
| 20 | 50 | 99374c0 | As 18, after the rule had changed | No violation |
| 21 | 12 | 99374c0 | As 17, beside run 20 and with its timetable | **9 violations of Accurate**: C. No other. |

The other runs had packets of up to 60,000 bytes. In runs 4 and 5 the first cut aimed at the leader came 29 s late, in the next
epoch, so it was made again later.

## The faults at 9,000 relays

Runs 4 and 9 could not show that a healed network is accurate again, since 3,000 relays missed the bound with no fault too. The
choice was between loosening the bound, comparing with controls, and paying for the size that the promise is made for. We paid: 86
core-hours a run. The size and the timetable were fixed beforehand. Fifty machines of three cores with epochs of 75 s make 0.8 relays
a core for each second, which leaves room for the short epoch after a stall. The cores were 20 to 35% busy in run 18, but about 50% on the slower machines of run 20.

```
driftway-lab plan --relays 9000 --attack blend --seats 256 --term-epochs 3 --deadline-seconds 60 --downloads 10 \
    --epochs 23 --epoch-seconds 75 ...
```

With colluders in f seats it is `--relays 256 --colluders 0.30078125 --stall --least-verified 0.3 --most-accepted 0.3`, and
`prepare --unhosted 8`. Times are in epoch lengths from the first close. Every side had colluders, and the check had `--slack 1`.

| When | Fault | Next whole epoch | Verified in it: run 18 | Run 20 |
|---|---|---|---|---|
| | None | 1, 2 | 98.3, 98.1% | 98.1, 98.1% |
| 2, at the first `saved` | Power loss on all | 4 | 98.1% | 98.0% |
| 4.5 to 5.2 | Even partition, 25 and 25 | 7 | 98.1% | 98.1% |
| 7.15 to 8.7 | Lopsided, 8 and 42 | 10 | 98.0% | 97.9% |
| 10.5 to 11.2 | One-way, 25 and 25 | 13 | 98.1% | 98.1% |
| 13.2 to 14.5 | Flapping: six partitions of 5 to 16 s, in four shapes | 16 | 98.1% | 98.2% |
| 16.5 to 19.05 | Three sides, of 25, 17 and 8 | 20 | 98.1% | 98.2% |
| 0.2 s after 22 | Power loss on the leader, for 15 s | 23 | 98.2% | 98.1% |

No epoch of either accepted a false claim. Run 17 had the leader's cut second, five flaps, and 12 machines in like proportions.

- In each, four epochs were incomplete, each one that a partition without a quorum had spoilt. Epoch 9 was complete and verified under 84%: the
  eight machines that were cut off had it open for its last 20 s at most. They had no penalty in epoch 10.
- In runs 17 and 18 the leader that lost power happened to be a colluders' node. In run 18 it would have led honestly, and in run 17 not at all.
  In runs 20 and 21 it was an honest one.
- The median of the minimum less the injected delay rose through each run: from -0.08 to 0.28 ms, and from -0.28 to 0.01 ms. We do not know why.
  The real paths are measured only before the run.
- At this size no late report met the check "sent after the cutoff", since the seal came sooner than the margin. All such fell under "after the seal".
- Of about 11,000 downloads in each run, two and seven failed. All were after epochs 7 and 8, around the lopsided partition.
- The check took 224 s on run 18. Runs 20 and 21 were checked with repeated signature checks and scans cached, as under [Bottlenecks](#bottlenecks).

### Runs 20 and 21 in sum

Each node had a virtual machine, and there were 23 epochs of 75 s. The faults were a power loss on all at the first `saved`, one on the
leader at the close, and even, lopsided, one-way, flapping and three-sided partitions, with colluders on every side. The longest lasted 191 s.
The commit is 99374c0, and the scoring rule has changed once since.

| | 50 machines, 9,000 relays, 15% colluders | 12 machines, 256 relays, colluders in f seats |
|---|---|---|
| Clients' reports that were saved, and refused | 236 and 224 | 119 and 111 |
| Machines that lost power | 51 | 13 |
| Slowest verdict with a quorum, and slowest agreement after healing | 3.4 s, 15 s | 3.9 s, 19 s |
| Violations of Saved, Refused, Identical, Timely and No fork | 0 | 0 |
| Verified, and false claims accepted, in whole epochs | 97.9 to 98.2% after each of 7 healings, and none | 72.5 to 74.3%, and 33.8 to 35.1% |
| Violations of Accurate | 0, at 95% and 1% | **9**, of this plan's bound of 30% accepted |

Two of the nine came before any fault. That cluster has 30% colluders, against whom no accuracy is promised.

These machines allowed packets of 60,000 bytes; a power loss and two partitions on eight others, with 1,500, gave no violation.

## Cutting power at the first `saved`

A cut that is ordered from outside arrives seconds late. So a script on each machine held a connection to every node's public
port. It killed its own node when its client was told `saved`, or when any of those connections closed. In run 5 all twelve
were dead within 31 ms of each other. SIGKILL leaves unsynced writes in the cache, and the power cut that dropped them came
4 to 40 s later. The longer gaps, once each in runs 4 and 5, may have let the kernel write some of them out. From
run 17 on, the cut was ordered as soon as the last script had ended, and was over within 1.1 s of the first kill. All fifty were dead within 38 ms in
run 18, and 56 ms in run 20, by their own clocks.

The campaign's `power_cuts` does the same on one machine, with no gap: see [history-check.md](history-check.md).

## What failed

**A. The tunnels cost more than the node.** With 250 relays a core and a minute's epoch, the node had 23% of the core and the
tunnels the rest. Minima were 2.6 ms late at the median and 38 ms at the 99th percentile. Later runs kept to about 1.25 relays
a core for each second of epoch. That is still near the limit: an epoch that follows a stall can be half as long, and one such
verified 85%. An hourly epoch is 60 times slower.

**B. 3,000 relays do not keep 95%, with faults or without.** The figures here count the clients' 24 relays as
unverified, so they are 0.9 points below the checker's.

| Honest relays verified | Epoch 1 | Whole epochs from 10 to 17 | The last epoch |
|---|---|---|---|
| Run 4, faults | 95.9% | 92.7 to 93.6% | 93.1% |
| Run 12, its control | 95.8% | 94.4 to 94.5% | |
| Run 9, faults | 95.7% | 94.0 to 94.2% | 93.7% |
| Run 13, its control | 95.6% | 93.5 to 93.9% | |

In run 4, `contested` went from 63 relays to 86, 136 and 147 in the first four epochs, and stayed near 150. The largest step was
in the badly measured epoch after the first power cut, and the run ended about a point under its control. So under that rule a
fault may have left a penalty. Run 9 shows none. The same world with no packets and no faults settles at 95.8% under the first
rule, at 94.2% under c0870e4, and at 95.2 to 97.0% under 32c467b, which these runs came too early for. We had chosen 3,000 relays believing that 2,500 were enough. The bound was not changed. At
9,000 relays every whole epoch verified over 97%.

**C. Colluders in f seats got 34% of their claims accepted.** The bound of 30% was borrowed from the campaign's smaller
cluster, and nothing is promised against 30% colluders. It was exceeded from epoch 1, before any fault. Run 10 kept the bound
and the workload, and the newer rule accepted at most 28.6%. Run 17 kept them too, and failed again: 36.4% in epoch 1, 33.8 to
35.1% until epoch 10, and under 30% from epoch 13. It verified 73.7% in every whole epoch, before the faults and after each. Run 21 accepted 33.8 to 35.1% in
all nine whole epochs, of which two came before any fault, and verified 72.5 to 74.3%.

**D. Two recorders never got a verdict through `fetch`.** Their nodes had been down for 20 s over the last close. Each
recorder read the last epoch, ran its one last `fetch` under 3 s after the restart, and ended. The node rightly answered 503,
since it had not yet heard from its peers. The recorder now waits for its node to catch up before that last `fetch`, for the
two minutes that healing may take. The check is the same.

## Bottlenecks

- **Downloads.** Four fifths of the clients ask three nodes for the 846 KB verdict at once, and the lab gives downloads half of
  a node's line. The median download took 0.1 s with 44 machines, 0.2 to 0.7 s with 236, and 7 s with 937. Real clients take the
  85 KB update.
- **The wait** grew from 1.5-1.9 s at the median to 3.4-7.0 s between 44 and 937 machines. We did not profile it. The clients'
  twins and reports at the cutoff often spoil the prepared verdict: one node of run 6 used two in five epochs.
- **Real paths** vary. The least of a dozen samples before the run is sometimes more than a later one, so some minima came out
  below the injected delay, by up to 3.3 ms. With 937 machines, measuring all pairs at once left some unanswered, and some
  machines started too late to measure any.
- **The checker** took minutes for 937 records, so we ran it with repeated signature checks and scans of the record cached. On
  run 6 that gave the same output in 15 s instead of about 40.

## Not done

The rule changed once more after runs 20 and 21 had started (1b02084: `pressure`, `ruling` and `story` in `src/audit`). That has not run on separate machines.

The hour had 16 machines, so a seat had 15 links at most and not 255. An hour of 290
nodes and a campaign, side by side on four shared cores, starved each other and were stopped before any result.

## The wait on 250 machines

These later runs are of 8bbaa75, after the work in [wait.md](wait.md) and [slow-disks.md](slow-disks.md). Each was made once, with
`driftway-lab plan`, `machine` and `merge`, and with `--family spread --two-reports --calibration-seconds 0 --term-epochs 24 --deadline-seconds 60`.

| Machines | Real conditions | Further options |
|---|---|---|
| 250 of one core | Every disk at 20 IOPS. Sites of 100, 75, 50 and 25 machines. Median round trips were 25 to 180 ms between them, and 1.3 to 1.4 ms inside. | `--relays 9000 --epochs 4 --epoch-seconds 75 --faults-from 3 --stall --kill-at 1 --kill-share 0.05 --down-seconds 10` |
| 60 of six cores | One site, 1.7 ms, fast disks | `--relays 90000 --epochs 1 --epoch-seconds 250` |

Both passed the lab's checks: every report was saved, and every node had the same verdict. **Both missed our target for the wait** at 99%,
which is 15 s with slow disks (in three epochs of four), and 10 s for 90,000 relays.

| Machines, epoch | View | Close to served: median, 99%, worst, s | Verified, accepted, % | The same in process | Minimum less injected: median, 99%, ms |
|---|---|---|---|---|---|
| 250, 1 | 0 | 6.67, 7.75, 8.06 | 96.91, 0.51 | 97.00, 0.88 | 0.11, 1.9 |
| 250, 2 | 1 | 17.89, **36.62**, 37.90 | 96.79, 0.51 | 96.91, 0.88 | 0.14, 2.2 |
| 250, 3, with faults | 1 | 11.28, **44.81**, 48.70 | 96.82, 0.51 | 96.80, 0.88 | 0.19, 2.9 |
| 250, 4, with faults | 1 | 8.72, **21.17**, 27.58 | 96.82, 0.59 | 96.91, 0.88 | 0.21, 2.9 |
| 60, 1 | 0 | 8.86, **11.27**, 11.27 | 97.12, 0.62 | 97.13, 0.62 | 0.40, 3.1 |

Each epoch with faults had 14 kills, the leader's among them, and its waits leave those nodes out. One of them took 30.4 s in epoch 4.
A median node of the 250 used 8.9 s of CPU and 18.3 MB of traffic an epoch, and 94 MB of memory. One of the 60 used 83 s, 473 MB and 543 MB.

### Where the time went

| Seconds after the close, median of nodes with a seat | 250, 1 | 250, 2 | 250, 3 | 250, 4 | 60, 1 |
|---|---|---|---|---|---|
| Has the lists | 0.69 | 0.50 | 0.39 | 0.40 | 0.08 |
| First view given up | | 1.53 | 1.35 | 1.41 | |
| Has the proposal | 1.40 | 1.96 | 1.63 | 1.68 | 0.37 |
| Has the block | 3.06 | 3.52 | 2.86 | 2.95 | 2.18 |
| Notarized | 3.92 | 4.60 | 3.82 | 4.06 | 3.25 |
| Decided | 4.57 | 5.01 | 4.24 | 4.48 | 3.34 |
| Judged | 4.87 | 5.94 | 5.36 | 5.27 | 8.01 |
| Sealed | 5.72 | 7.12 | 6.67 | 6.72 | 8.57 |
| Served | 6.69 | 19.53 | 9.44 | 8.95 | 8.85 |

| From sealed to served, all of the 250 that stayed up | Epoch 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Median, s | 0.9 | 10.4 | 4.4 | 1.9 |
| Worst, s | 1.2 | 29.9 | 42.1 | 21.0 |
| Nodes over 3 s | 0 of 250 | 210 of 250 | 148 of 236 | 85 of 236 |

- **The long waits come after the seal**, where a node waits for its own commit. Every node that stayed up had the seal within 8.1 s, but for some seats
  in epoch 2 that got the block late and sealed by 14.7 s. The long waits fall on all sites and on both kinds of line, and 246 of the 250 nodes had one over 3 s.
- **We did not know why that commit was slow**, since we had recorded no disk operations. [It read the log that it overwrote](slow-disks.md#commits-that-read). It was quick in epoch 1, the first with a full block, and slow from
  epoch 2 on. That fits a cost that begins once the write-ahead log has been compacted and is overwritten in place, or writes that the kernel still had queued.
  A compaction that starts between the decision and the seal does not explain it: in epoch 2, 16 of the 18 nodes that sealed within a second of deciding were slow too.
- **The lab's slow disk did not predict this.** Its 4.5 to 4.7 s are from runs of one epoch, and here too the first epoch was the good one.
- **Before the seal, the longest step at the median is mostly the block**, 1.2 to 1.7 s after the proposal. The prepared verdict was spoiled, as `--two-reports` intends: no node used it more than once.
  In epoch 2 the first view timed out although nobody was killed or stalling.
- **With 90,000 relays the longest step is judging again**, which ends 4.7 s after the decision at the median. The block takes 1.8 s. A median machine's cores were 19% busy during the wait.

The machines colour these figures. In epoch 1's wait a median node of the 250 used 1.5 s of CPU, the tunnel, kernel and lab 2.0 s of the same core, and the host took 0.6 s.
Processors differ up to twofold. The two runs shared one network of 310 machines, whose tunnels delay the first packet to a peer after 30 s of quiet.
Timers that scale with the epoch are shorter at 75 s than at an hour, and a disk has less time to drain between closes.

### No figures for 1,000

We started 1,000 machines of one core in the same four sites, for the same run with two epochs of 90 s. Starting them, setting the delays and copying
the programs took 16 minutes, and we had to release them before the first measured close. That cost 309 core-hours and gave no records.
Another try needs about 25 minutes and 400 core-hours.

## The same 250 again

These runs are of 9f1d1bb with the store of 95e1ba8, whose commits [no longer read](slow-disks.md#commits-that-read). The rule and the close had changed too. The sites, sizes and options were as above, but
with `--warm-up-seconds 40` and the lab's own calibration. The three ran once each, in turn, on the same machines. The last had ten idle machines in its network, and the others none.
All passed the lab's checks, verifying 96.8 to 97.0% and accepting 0.5 to 0.9%. With the trials on eight machines they cost 121 core-hours.

| Disks, epoch | View | Close to served: median, 99%, worst, s | 99% before | Sealed to served: median, worst, s |
|---|---|---|---|---|
| 20 IOPS, 1 | 0 | 5.79, 7.01, 7.04 | 7.75 | 1.1, 1.4 |
| 20 IOPS, 2 | 0 | 5.61, 6.44, 7.75 | 36.62 | 0.4, 2.3 |
| 20 IOPS, 3, with faults | 1 | 6.87, 7.79, 8.23 | 44.81 | 0.4, 1.2 |
| 20 IOPS, 4, with faults | 1 | 6.88, 7.39, 7.82 | 21.17 | 0.4, 1.2 |
| Fast, 1 | 0 | 5.12, 6.18, 7.86 | | 0.3, 0.6 |
| Fast, 2 | 0 | 5.23, 6.51, 6.87 | | 0.2, 0.4 |
| Fast, among 260, 1 | 0 | 4.97, 6.04, 6.50 | | 0.3, 0.6 |
| Fast, among 260, 2 | 0 | 5.32, 6.10, 6.36 | | 0.2, 0.4 |

**The bound of 15 s is met, and the goal of 5 s is missed.** Fast disks miss it too: slow ones now add 0.4 to 0.7 s at the median. A median machine made
two reads at most during a wait, and the worst 45. Its one core, which the tunnel and the lab share, was 70 to 80% busy.

| Seconds after the close, median of nodes with a seat, epoch 2 | 20 IOPS | Fast |
|---|---|---|
| Has the lists | 0.38 | 0.31 |
| Has the proposal | 0.74 | 0.47 |
| Has the block | 2.05 | 1.65 |
| Notarized | 2.75 | 2.31 |
| Decided | 3.21 | 2.77 |
| Judged | 4.54 | 4.21 |
| Sealed | 5.18 | 5.02 |
| Served | 5.62 | 5.25 |

What is left is fetching the block, 1.2 to 1.3 s, and judging it again and sealing, 2.0 to 2.3 s.

- **Killed nodes are still slow to return.** The 28 served 17 to 35 s after the close, of which they were down for 10. Before, it was 21 to 39 s. The slowest of epoch 4 spent
  9 s reading from the disk that holds the programs, and 11 s reading its data folder, a gap in the cache at a time. We left that.
- A median node's peak memory was 100 to 108 MB, against 94 before. We did not separate the store's share from the other changes'.
- In epoch 1 the seal's commit probably still lengthens the log, which would explain its 1.1 s.

### The tunnels' first packet

Beyond 256 machines, the tunnels delay the first packet to a peer after 30 s of quiet. We asked whether that is why the median wait grew from 1.5 s on 44 machines to 3.4 to 7.0 s on 937.
Ten idle machines turned the delay on: their first connections took 19 to 47 ms, and their second 2 to 5. **The wait did not change.** That does not clear the tunnels at 937, where each machine
probes fewer of the others, and so leaves more paths quiet. But 250 machines of one core take 5 s without that delay, in four sites and with a spoiled verdict. So a wait of that
size needs no such cause. The growth itself is still not profiled.

## The 60 again

These runs are of 7651400, where the verdict runs on `worker_threads`. As before there were 60 machines of six cores in one site, with fast disks, and the same options.
They differ in `--warm-up-seconds 30 --calibration-seconds 15`: the lab measured the real paths itself. The three ran in turn on the same machines, and cost 121 core-hours.
The run of 8bbaa75 had other machines, in a network of 310, so it is no strict control. With 60 nodes, 99% means the worst.

| | 8bbaa75 | 1, default | 2, default | 3, `--worker-threads 6` |
|---|---|---|---|---|
| Close to served: median, 99%, s | 8.86, 11.27 | 6.91, 8.59 | 6.16, 7.33 | 6.52, 7.68 |
| Verified, % | 97.12 | 96.99 | 97.13 | 97.11 |
| False claims accepted, of 13,648 | 84, 0.62% | **149, 1.09%** | **156, 1.14%** | 83, 0.61% |
| Minimum less injected: median, 99%, ms | 0.40, 3.1 | -0.10, 1.3 | -0.16, 1.1 | -0.14, 1.1 |
| Peak memory of a median node, MB | 543 | 578 | 575 | 607 |
| Its CPU, s, and traffic, MB | 83, 473 | 74, 475 | 74, 474 | 75, 477 |

**The target of 10 s is met, and the goal of 4 s is missed. Runs 1 and 2 failed the lab's check**, by accepting over 1%.
In every run all reports were saved, view 0 decided, and all nodes had one verdict. The largest peak of memory was 662 MB.

| Seconds after the close, median of nodes with a seat | 8bbaa75 | 1 | 2 | 3 |
|---|---|---|---|---|
| Has the lists | 0.08 | 0.07 | 0.07 | 0.08 |
| Has the proposal | 0.37 | 0.51 | 0.33 | 0.54 |
| Has the block | 2.18 | 2.34 | 1.61 | 2.91 |
| Notarized | 3.25 | 3.31 | 2.61 | 3.98 |
| Decided | 3.34 | 3.47 | 2.68 | 4.10 |
| Judged | 8.01 | 5.95 | 5.29 | 5.87 |
| Sealed | 8.57 | 6.63 | 5.82 | 6.25 |
| Served | 8.85 | 6.91 | 6.16 | 6.51 |

From decided to judged fell from 4.7 s to 2.5 and 2.6 with two threads, and to 1.8 with six. Run 3 lost that gain in fetching the block, which took 2.4 s
against 1.8 and 1.3. One run cannot say whether the threads caused that. A median machine's cores were 21 to 23% busy during the wait.

### Why 1.1% were accepted

`driftway-lab replay` gave the sealed verdict for both failed epochs. We then judged each one's schedule again with the world's own times, and no packets.

| Accepted | Run 1 | Run 2 |
|---|---|---|
| With the live times | 149 | 156 |
| With the world's times | 149 | 83 |
| With the live times, none below the world's | 149 | 83 |
| Of the live ones, those that claim Spain | 66 | 73 |

The excess is colluders who claim Spain from 1,000 to 1,600 km away, and are verified on the basis `own-town`. They pass or fail nearly as one.
Our first guess was the calibration, which took slightly too much off the probes. That fits run 2. **In run 1 the beacon was enough.**

So we drew 60 more beacons for this world, in process ([beacons.patch](separate-machines/beacons.patch), which takes `FROM` and `COUNT` from the environment). They accepted 61 to 150 false claims: 0.60% at the median,
and 0.66% on average. Over 50 of the claims to Spain passed under 11 of them, and **4 of the 60 went over 1%**. The rule of 79ed0cc gives the same counts.
This is one world and a first epoch. We have not tried other seeds or later epochs, nor changed the rule.

## Version 3 on 500 machines

**The question.** With a core, a line and a real TCP stack for each node, does version 3 seal 30,000 relays within 12 s at the slowest 1% when spoiled, and go on when a quarter of the machines are lost? Is every verdict the same, and does the clients' record hold?

**Why one machine cannot answer it.** Judging 30,000 relays takes a core 2.5 s, so 1,000 nodes on 32 cores would queue for over a minute, and they would need 250 GB.
The simulator has no TCP, and it took 29 GB for 400 nodes.

**Why we asked for 1,000 machines of one core.** That is the size for which the bound is stated, and only release 0.1.0 has run on more than 250.
A smaller run cannot be scaled up. The committee has 256 seats at any size, so what grows is the number of nodes without a seat, which get the block and the seal at second hand over thin lines.
There are 1.1 of them for each member among 400 nodes, and 3.4 among 1,000. The simulated wait at 99% grew from 6.9 s with 100 nodes to 8.3 s with 400, and we do not know how it goes on.
First 20 machines try the commands, for a few minutes. The large run is made once, and should cost about 600 core-hours.

**What we got.** The request for 1,000 was refused, since no cluster of over 500 was to be had. So the run has 500 machines with 60 relays each, and 1.5 nodes without a seat for each member.
**The question stays open for 1,000,** but a wait that misses its bound at 500 is unlikely to meet it there. All 500 started, in under six minutes, and we held them for 25 in all. That cost 210 core-hours, and the rehearsal 5.

### The commands

It takes two plans, one after the other on the same machines. Silent colluders and a lost quarter together are 40% of the seats, and the log must then wait.

```sh
make bundle && export LD_LIBRARY_PATH=out/bundle
both="--addresses addresses.txt --relays 30000 --epoch-seconds 120 --deadline-seconds 60 --family spread
  --line-mbit 10 --worker-threads 1 --two-reports --warm-up-seconds 30 --calibration-seconds 30"
close=$(($(date +%s) + 150))

# Spoiled. Its 3% of missing reports are those of machines that die early.
out/bundle/driftway-lab plan $both --epochs 3 --first-close $close --out spoiled.json \
  --stall --kill-at 1 --kill-share 0.05 --down-seconds 10 --lose 0.03 --lose-at 0.5
# A quarter lost in the middle of epoch 1. Their seats stay dead.
out/bundle/driftway-lab plan $both --epochs 2 --first-close $((close + 560)) --out quarter.json \
  --term-epochs 24 --lose 0.25 --lose-at 0.5

bench/cluster/machine.sh out/bundle PLAN I DATA RECORDS     # On machine I, with new folders for each plan
bench/cluster/conclude.sh out/bundle PLAN ALL_RECORDS       # On one machine, in under 40 s
```

- **A killed process still resets its connections,** which a dead machine does not. So we also cut the lost quarter off from the rest, 1 to 4 s before the plan killed them. `cast.json` in a node's folder says which they are.
- **Records.** Most machines leave about 10 KB, compressed. Twelve also leave a clients' record, of 1.4 MB, or 30 MB for the three that keep every block and table.
  For an epoch that misses a bound, every machine leaves 13 MB or more in `failed-epoch-N`. One copy is enough.
- **The wait** is `close to served` in the output of `conclude.sh`. Nodes that were down are listed apart.

### Rehearsals

`bench/cluster/rehearse.sh out/bundle OUT MACHINES PLAN_OPTIONS` does all of it in network namespaces. These ran once each on three cores, with 24 machines and
`--relays 1200 --seats 64 --epoch-seconds 40 --calibration-seconds 10 --least-verified 0.5 --most-accepted 0.3`, and the default warm-up.

| Plan | Slowest wait | Verified, accepted | One verdict | The clients' record |
|---|---|---|---|---|
| Spoiled, with `--down-seconds 8` | 2.5 to 3.0 s | 95.7 to 96.1%, 0% | Yes | No violation |
| A quarter lost, on 16 machines with `--relays 480`, beside other work | 1.1 to 2.0 s | 88 to 90%, and **9.6%** in the epoch of the loss, where that world gives 4.1% | Yes | No violation |

Twenty real machines then ran both plans, with 600 relays and epochs of 30 s. The five largest records were over the limit for one download, and we released the machines without them. The large run fetched those singly.
The nodes whose records we have agreed, and waited 1.3 to 2.4 s, but 15.4 s in one spoiled epoch. There 77 seats are known to have been dead or silent, and the killed leader must have been on a machine whose record we lack, each of which held 8 to 13 more.
So most likely no quorum was left until the killed returned. Both plans missed the promise of accuracy, as networks of that size do.

### Results

The commit is 0aab33e6, and the seed 1. Later mends have not run on separate machines. The machines were in one site, with packets of up to 60,000 bytes, and the lab added the world's delays. One judging took from 4.3 to 8.2 s, with the making of its world, on three machines of the rehearsal.

| Plan, epoch | Nodes with the one verdict | Reports | View | Close to served: median, 99%, worst, s | Over 12 s | Verified, % | Accepted, of 4,556 | Minimum less injected: median, 99%, ms |
|---|---|---|---|---|---|---|---|---|
| Spoiled, 1 | All 485 | 29,096 | 1 | 12.46, **16.01**, 41.07 | All 459 | 96.38 | **64, 1.40%** | 0.30, 2.3 |
| Spoiled, 2 | All 485 | 29,096 | 1 | 10.95, **15.89**, 26.27 | 22 of 460 | 96.78 | 0 | 0.31, 2.3 |
| Spoiled, 3 | All 485 | 29,094 | 2 | 13.02, **16.77**, 25.70 | All 460 | 97.22 | 0 | 0.26, 2.2 |
| A quarter lost, 1 | All 375 | 22,496 | 0 | 10.94, **16.31**, 28.46 | 24 of 375 | 98.26 | **813, 17.84%** | 0.28, 1.7 |
| A quarter lost, 2 | All 375 | 22,496 | 0 | 8.46, **12.30**, 17.62 | 5 of 375 | 95.18 | **50, 1.10%** | 0.26, 1.5 |

**Both plans failed the lab's check and the clients', on accuracy alone, and every epoch missed the bound of 12 s.**
The clients' record shows no violation of Saved, Refused, Identical, Timely or No fork, with 52 reports saved and 48 refused. No node crashed, and each survivor recomputed the last verdict from its own disk.
Colluders held 38 seats, and the lost 8 to 12 in the first plan and 54 in the second. There were 76 kills at a close, three of them of the leader, and the killed served within 34 s.

| Surviving nodes: median, most | CPU an epoch, s | Traffic an epoch, MB | Peak memory, MB |
|---|---|---|---|
| Spoiled | 18.0, 32.8 | 36.6, 47.4 | 238, 294 |
| A quarter lost | 16.8, 30.7 | 35.2, 44.0 | 243, 269 |

These include the probes of 60 relays, about two thirds of the traffic, and the lab's world and wire.

### Why the wait is long

| Seconds after the close, median of nodes with a seat | Spoiled, 1 | 2 | 3 | A quarter lost, 1 | 2 |
|---|---|---|---|---|---|
| Has the lists | 0.24 | 0.35 | 0.29 | 0.23 | 0.38 |
| Has the proposal | 1.24 | 0.98 | 1.49 | 0.48 | 1.19 |
| Has the block | 3.06 | 2.91 | 3.39 | 2.13 | 3.69 |
| Voted | 5.60 | 4.21 | 5.45 | 3.97 | 3.99 |
| Notarized | 7.65 | 6.51 | 7.87 | 6.16 | 4.56 |
| Decided | 7.88 | 6.82 | 8.22 | 6.43 | 4.86 |
| Judged | 9.08 | 7.71 | 8.92 | 7.42 | 6.62 |
| Sealed | 11.99 | 10.50 | 12.57 | 10.49 | 7.98 |
| Served | 12.34 | 10.84 | 12.91 | 10.81 | 8.29 |

- **The dead leader costs about a second, and the block up to 2.5 s.** The rest comes after members have the block.
- **From the block to its notarization takes 3.6 to 4.6 s,** but 0.9 s in the last epoch. A tenth of the members who voted took 2.8 to 3.9 s or more to do so. That is about one judging, so the vote may wait behind a judging on the one worker thread. We did not trace it. It is the first thing to look at, since it could be worth 3 s.
- **A quorum needs nearly all who are left.** About 200 seats could sign, and a seal needs 171. So it waits for the slower machines, and in those four epochs came 2.8 to 3.7 s after the median member had judged.
- **The tail is members that ran out of core.** During a spoiled wait a median member's node used 5.6 to 6.0 s of CPU. The tunnel, kernel and lab used 2.1 to 2.5 s more, and the host took 1 s.
  The six slowest nodes of each epoch were all members, and none was idle for over 0.7 s. In the worst wait, of 41 s, the node had 14 s, the tunnel, kernel and lab 13, and the host 14. That machine also said once that it was short of CPU for its probes.
  In spoiled epochs, nodes without a seat served by 12.0 to 13.7 s at 99%. The slow members logged the seal only after their own judging.

The simulator's 8.3 s has equal cores, no tunnel and no disk. We expected the tunnels' delay for idle peers to matter, but every machine measured all 500 paths, and the median member had the lists within 0.4 s.

### Why liars were accepted

We had moved the loss from epoch 2 to epoch 1 only to shorten the run. That met [the bug of a thin first epoch](bugs/a-thin-first-epoch-seats-liars.md), which we believed mended.
Machines that die in mid-epoch have answered probes, but file no reports. So they are not `offline`: 7,342 of the 7,497 lost relays were verified in that epoch. Of the 813 liars, 46 were still verified in the next.

The same world shows it with no packets. Here 29% of the honest relays are struck from epoch 1, with another beacon.

```sh
driftway-lab case --relays 30000 --seed 1 --set after=0 --set start=founders --set churn=0 --set outages=0 \
    --set struck=0.29 --set struck-by=mute --set struck-in=anywhere --set struck-from=1
```

| False claims accepted | No fault | They are down | They answer, and file no report |
|---|---|---|---|
| 30,000 relays, of 4,556 | 31 | 72 | 833 |
| 9,000 relays, of 1,361 | 4 | 13 | 142 |

At 9,000 relays, 58 or 59 stay accepted while the silence lasts. If it begins only in epoch 2 or 3, 13 to 15 are accepted, or 1.0 to 1.1%. So the first epoch is much the worst, but not the whole of it.

The spoiled plan lost 3% in the same way, and accepted 64 where the world alone gives 31. We did not separate that loss from its beacon's luck.

All these figures are of 0aab33e6. The rule was then mended in part, in d50b9929, and accepts about 4% in the larger case.
`Launch.ThatLosesAQuarterOfItsReportsJoinsNoLiarsToTheHonest` plays that case. The machines did not run again.
