# Running on separate machines

Until now every run shared one kernel. SIGKILL stood in for a power cut, and the wait for a verdict mostly measured nodes
competing for cores. These runs used rented virtual machines with one AMD EPYC core each, and two or four for the largest
nodes. Their traffic goes through tunnels that run on those same cores. Real round trips were 1.2 to 1.7 ms at the median.
The current figures are in [performance.md](../docs/performance.md#separate-machines) and
[history-check.md](../docs/history-check.md#on-separate-machines). Every run had seed 1.

## Getting machines

Eight requests failed before one for 12 machines was met. That cluster was grown three times. Of the 988 machines added, 63
never started, and their places could not be refilled in time, so the steps were 44, 236 and 937 and not 50, 250 and 1,000.
The last step took 13 minutes to start. All runs together cost about 885 core-hours.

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

The other runs had packets of up to 60,000 bytes. In runs 4 and 5 the first cut aimed at the leader came 29 s late, in the next
epoch, so it was made again later.

## Cutting power at the first `saved`

A cut that is ordered from outside arrives seconds late. So a script on each machine held a connection to every node's public
port. It killed its own node when its client was told `saved`, or when any of those connections closed. In run 5 all twelve
were dead within 31 ms of each other. SIGKILL leaves unsynced writes in the cache, and the power cut that dropped them came
4 to 40 s later. The longer gaps, once each in runs 4 and 5, may have let the kernel write some of them out.

The campaign's `power_cuts` does the same on one machine, with no gap: see [history-check.md](history-check.md).

## What failed

**A. The tunnels cost more than the node.** With 250 relays a core and a minute's epoch, the node had 23% of the core and the
tunnels the rest. Minima were 2.6 ms late at the median and 38 ms at the 99th percentile. Later runs kept to about 1.25 relays
a core for each second of epoch. That is still near the limit: an epoch that follows a stall can be half as long, and one such
verified 85%. An hourly epoch is 60 times slower.

**B. 3,000 relays do not keep 95%, with faults or without (open).** The figures here count the clients' 24 relays as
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
9,000 relays every complete epoch verified over 97%, those with faults too.

**C. Colluders in f seats got 34% of their claims accepted.** The bound of 30% was borrowed from the campaign's smaller
cluster, and nothing is promised against 30% colluders. It was exceeded from epoch 1, before any fault. Run 10 kept the bound
and the workload, and the newer rule accepted at most 28.6%.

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

The probe storm ran only on one machine. The hour had 16 machines, so a seat had 15 links at most and not 255. An hour of 290
nodes and a campaign, side by side on four shared cores, starved each other and were stopped before any result.
