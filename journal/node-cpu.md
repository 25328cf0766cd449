# A node's CPU for an epoch

At 30,000 relays release 0.5.0 took 5.8 s an epoch. We needed 0.69 of that, and wanted 0.43. The limit is about a third: one judging, the signatures and the hashes.

The figures are from `bench/node/volunteer.py`, on four Intel Xeon cores of a busy virtual machine. The release ran version 5, and this build version 6, whose [judging](faster-judging.md) was made quicker at the same time.

| Relays | 0.5.0, s | Now, s | Ratio | Peak memory, MB |
|---|---|---|---|---|
| 9,000 | 1.91, 2.53, 2.38 | 1.31, 1.43, 1.43 | 0.60 | 94, for 84 |
| 30,000 | 4.43, 4.32, 4.78 | 3.18, 3.33, 3.18 | **0.72** | 218, for 180 to 203 |
| 100,000 | 13.5 | 9.6 | 0.71 | 629, for 504 |

**That misses the 0.69.** The builds took turns. At 30,000 all of a peer's keys were still checked in one batch, and the final code took 3.26 s, once.
Without AVX-512 IFMA we expect about 0.8 s more there. The memory grew while the judging was changed, and we did not trace it.

**The table is of a build with curve code of our own, which we then took out.** It decided which signatures a node accepts, had no second reader, and worked only with AVX-512 IFMA. We keep to libraries for cryptography, and so pay those 0.8 s. [Its patch](node-cpu/curve-lanes.patch) is kept. Wherever this page speaks of lanes, it means that build.

## Where it goes

Seconds at 30,000 relays, by the threads' clocks and by `perf record -e cpu-clock`.

| Work | 0.5.0 | Now | What stands in the way |
|---|---|---|---|
| Judging | 1.5 | 1.0 | |
| Reports' signatures | 1.0 | 0.3 | |
| The rest of the protocol's thread | 0.9 | 0.7 | About 0.25 is the benchmark's: its three peers have hundreds of addresses each, and a node walks them all to choose links. Nothing else has over 0.05. |
| Dealings, the schedule and the clients' table | 0.4 | 0.4 | 22,000 points of dealings are decoded one by one. |
| The history | 0.3 | 0.3 | It reads and writes a whole volume, and passes over all pairs twice. |
| The store | 0.26 | 0.27 | Each state is compressed whole, and an epoch later as a difference. |
| Links, probes and health | 0.25 | 0.23 | Waking threads |

## What each change gained

| Change | Gain |
|---|---|
| Signatures are summed eight points at a time | The protocol's thread went from 2.3 to 1.4 s, in one run each under `perf`. |
| A peer's many keys are checked in batches, and duplicate links are found by session | That thread went from 1.3 to 1.0 s. This is mostly the benchmark's gain: each of its peers has 85 seats. |
| The health runs the clients' choice only for its own countries | 0.03 s |
| In long epochs the idle history wakes once a second, not four times | Up to 0.8 s an hour, by calculation. Short epochs do not show it. |

## Signatures

Reports arrive in pages of up to 52. In an hourly epoch we expect about 20, and 6 at 9,000 relays. These are µs for each, as the best of 40. One alone takes 48 by libsodium.

| In a batch of | 3 | 6 | 20 | 52 | 128 |
|---|---|---|---|---|---|
| libdecaf | 54 | 51 | 30 | 29 | 28 |
| Eight lanes | 26 | 17 | 11 | 8.6 | 7.8 |

We did not want curve code of our own, and first counted what libdecaf could still give. None of these was built.

| Option | By count | Why not |
|---|---|---|
| Keep each key decoded | 15% of a signature | 8 MB at 30,000 relays, and 25 at 100,000 |
| Bos and Coster's method | 64 additions for 84 | Its heap would take back half of that. |
| Pippenger's | No gain under about 500 signatures | Reports would have to wait before they are passed on. |
| Four lanes of AVX2 | 1.5 times as fast | Lanes need fixed windows, which take half as many multiplications again. |

The lanes can only accept. Whatever they refuse goes to libdecaf, so a fault in them could split nodes only by accepting too much. `CurveLanes.*` holds the two against each other on every kind of odd point, in every lane.

## An idle hour

Short epochs hide this. A settled node of an hourly network used 5.2 s an hour before the history's change, as read over 15 s. That is more than its epoch's work.
The protocol's thread has 3.4 s of it, in 6 wakings a second that each find cold caches. Four of those are how it tells a pause of a second from idleness, so we left them.

## Without the lanes, in turns

34087690 has no curve code of our own. It took turns with b1dc2578 on 32 AMD cores that ran nothing else but these two commands, side by side:

```sh
taskset -c 26-31 bench/node/volunteer.py build/driftway-audit DIR --relays 30000 --nodes 4 --epochs 2 --epoch-seconds 45
taskset -c 0-23 build/driftway-lab run --relays 9000 --nodes 24 --uneven --epochs 1 --epoch-seconds 36 --warm-up-seconds 10 \
  --deadline-seconds 36 --family spread --seed 4127 --worker-threads 1 --line-mbit 10 --relays-per-line 1000 --two-reports --stall \
  --least-verified 0 --most-accepted 1 --out DIR
```

| | b1dc2578 | 34087690 |
|---|---|---|
| A node's CPU for an epoch, s | 5.19, 5.22, 5.85 | 5.31, 6.09, 4.93 |
| Its peak memory, MB | 177, 176, 177 | 183, 181, 182 |
| The lab's spoiled wait at 99%, s | 5.59, 6.24, 4.27 | 2.45, 2.47, 2.19 |
| The lab's honest relays verified, % | 22, 26, 30 | 40, **incomplete,** 38 |

**So a node's CPU shows no gain here.** That commit still had [the grid](piece-grid.md), which the wait includes. No false claim was accepted.
The lab's cores were overloaded by its probes. The second run of the new code also waited 289 s for its host's processors, where the others waited under 16. In the other two, a complete epoch still verified under half of the honest, so [slowing the probes](saturated-hosts.md) does not cure every overload.

We traced that on two cores, with 2,000 relays on 12 nodes and the same options. The complete epoch verified 60%, where the same world without packets verifies 86%. The two largest nodes, with 35% of the relays, had found their answers queued, reported no times, and warned. That accounts for the loss, so it is [the known fault of busy machines](bugs/busy-machines-report-nothing.md), and not a silent one. With 1,600 relays the epoch verified 82%, and on six nodes it was incomplete.

## Nodes with a twentieth of a core

90 nodes on 5 cores once sealed nothing for nine minutes. We ran 66 on 3 cores that compilers also used. Their first epoch sealed after 77 s, in view 5, which is about a usual close times their share of a core. No function took over 7% of the time. We did not wait for the second epoch, so this shows no livelock, and does not rule one out.
