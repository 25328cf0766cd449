# The baseline

Commit `746fb4d` is the first that we saw run whole epochs on a real cluster, survive kills and finish the accuracy
check. Later versions are measured against it. It has faults that were fixed afterwards, among them two types named `Arrival`,
which AddressSanitizer showed as a heap overflow.

All runs were on one virtual machine with 32 AMD EPYC cores and 128 GiB, built by g++ 12 in release mode. It was not
quiet: the two runs below ran side by side, beside builds and other studies, at a load of about 100. So the times are
upper bounds. To compare a later commit, run the two alternately on the same machine.

```
driftway-lab run --relays 9000 --nodes 30 --epochs 4 --epoch-seconds 120 --colluders 0.15 --attack blend --out DIR
```

It has 256 seats, and a new committee every two epochs. Both runs exited 0. In every epoch all 9,000 reports were
saved and all 30 nodes served the same bytes. `recompute` gave the last verdict's bytes from each node's folder, by
replaying every epoch from genesis.

## No faults

| Epoch | Honest verified | False accepted, of 1,350 | Minimum less injected: median, 99% | Close to served: median, worst |
|---|---|---|---|---|
| 1 | 97.96% | 0 | 0.53, 1.8 ms | 2.2, 2.4 s |
| 2 | 97.97% | 0 | 0.71, 2.5 ms | 2.3, 2.6 s |
| 3 | 97.80% | 0 | 0.66, 2.2 ms | 2.5, 3.0 s |
| 4 | 97.86% | 0 | 0.52, 1.7 ms | 2.5, 3.5 s |

The median node, with about 300 relays, used 18.4 s of CPU and 93 MB of traffic an epoch, and at most 73 MB of memory.
The CPU includes injecting the delays.

## With kills

`--kill-at 0.5,1` kills the leader and three nodes in the middle and at the close of each epoch, for 10 s each:
32 kills, 8 of them of the leader. Every block was finalized under the second leader.

| Epoch | Honest verified | False accepted | Minimum less injected | Close to served | Slowest restarted node |
|---|---|---|---|---|---|
| 1 | 97.71% | 3 | 0.47, 1.7 ms | 3.8, 4.0 s | 16.9 s |
| 2 | 97.91% | 0 | 0.48, 1.7 ms | 4.0, 4.4 s | 25.0 s |
| 3 | 97.70% | 3 | 0.54, 1.9 ms | 4.0, 4.1 s | 14.3 s |
| 4 | 97.82% | 3 | 0.50, 1.7 ms | 4.8, 5.3 s | 16.0 s |

The median node used 20.6 s, 98 MB and 73 MB. The slowest node of an epoch needed 4 to 15 s after its restart to serve.

## The accuracy check

With its defaults (seed 1), 97 of 126 cases hold. It took 43 minutes of CPU. That seed was not held back from tuning.

| Cases | Honest verified | False accepted |
|---|---|---|
| No attack, six cases | 97.8-99.1% | |
| `blend`, six cases | 96.4-98.8% | at most 0.30% |

The 29 misses: `capture-town` and `capture-region` 6 each, `edge-backed` 4, `countries`, `hub-countries`,
`empty-places` and `edge` 3 each, `heckle` 1.

## Many small nodes

The same commit with `--relays 1500 --nodes 250 --uneven --epochs 2 --epoch-seconds 60 --warm-up-seconds 25
--colluders 0.15 --stall --kill-at 1 --kill-share 0.05 --down-seconds 20 --downloads 10` saved every report, and had
one verdict an epoch. Close to served was 5.6 and 8.3 s at the median, 12.3 and 15.6 s at the 99th percentile, and
23.5 s at worst, or 29.7 s on a restarted node. It verified 95.4% and 94.6%, against a bound of 85% for that size.

## The runs that failed before it

| Commit | Run | What happened | What changed |
|---|---|---|---|
| Uncommitted | No faults | The lab gave up on a node whose first status had no counters. We stopped the run. | The lab takes a missing counter as zero. |
| `e0ce8a6` | No faults | Epochs 1-3 verified 97.6%, with waits of up to 15 s. Epoch 4 was incomplete: the nodes were starved of CPU ([lab.md](lab.md)). | Each node has its own session. The prober copes with being late. |
| `e0ce8a6` | Kills | Epoch 1 held. Epoch 2 was incomplete, under the same load. We stopped the run. | The same. |
| `791ba84` | No faults | All complete, but the first version of the contesting rule verified 96.1, 96.0, 91.6 and 91.7%. | The rule's second version. |
| `791ba84` | Kills | All complete and identical, but 87.4, 91.2, 91.5 and 87.6% verified. | The same. |

The rule was repaired with this world's seeds 1, 2 and 5 to 8 in view, so the accuracy above is not that of an unseen
world. In-process, the unseen seeds 3 and 4 gave 97.0-98.0% verified and at most 0.52% accepted.

## Against `cdf095a`

The baseline ran alternately with `cdf095a`, on 100 nodes. That
machine ran nothing else, but its host was contended. The last column is how long its cores waited for the host's, in all. It
favours `cdf095a` in the first and third runs.

| Three runs each | Close to served: median | 99% | Honest verified | False accepted, of 1,350 | Cores waited |
|---|---|---|---|---|---|
| Baseline, `746fb4d` | 6.8, 6.3, 6.0 s | 8.4, 7.9, 7.1 s | 96.9, 97.5, 85.4% | 3, 0, 4 | 1,480, 1,384, 1,629 s |
| `cdf095a` | 1.2, 2.6, 1.9 s | 2.1, 3.5, 2.9 s | 97.9, 97.5, 97.9% | 0, 0, 0 | 439, 1,587, 718 s |

The baseline's third run failed the lab's check of 95% verified. Its minimum less the injected delay was 89 ms at 99%, against
18 and 9 ms in its other runs. `cdf095a` had 1.5, 4.8 and 1.9 ms, with medians of 0.41, 0.90 and 0.46 ms.

## Against the final commit

The same command, in turn with `99374c0` on a machine that ran nothing else. All six runs passed the lab's checks, and accepted no
false claim. The cores waited for the host's for 763, 46 and 5 s in the baseline's runs, and 464, 214 and 83 s in the others, which
had the timing of the studies before them.

| Three runs each | Close to served: median | 99% | Honest verified | Minimum less injected: 99% | Median node: CPU | Traffic |
|---|---|---|---|---|---|---|
| `746fb4d` | 5.5, 4.7, 4.7 s | 6.4, 6.0, 5.8 s | 97.4, 97.8, 98.1% | 2.9, 1.0, 0.7 ms | 12.6, 11.7, 11.0 s | 18.2, 17.9, 17.8 MB |
| `99374c0` | 1.7, 1.2, 1.2 s | 2.9, 2.2, 2.3 s | 97.8, 98.0, 98.0% | 1.4, 1.1, 0.9 ms | 11.9, 11.4, 11.4 s | 18.8, 19.0, 18.6 MB |

So the wait is well under half, and a node's CPU is the same. The busiest node's traffic rose, from 212-240 MB to 284-293 MB.
