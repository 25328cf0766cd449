# What the mends cost the hourly epoch

Each comparison is against 6fb40cba, on a machine that ran nothing else, with three runs of each in turn.

```sh
driftway-lab run --relays 3000 --nodes 16 --epochs 1 --epoch-seconds 30 --warm-up-seconds 5 --deadline-seconds 30 --family spread
```

## With the first version 4

| Run | Figure | 6fb40cba | With the mends |
|---|---|---|---|
| 3,000 relays, 16 nodes | The slowest node served after | 518 to 531 ms | 569 to 573 ms |
| | Verified | 97.0, 96.8, 97.2% | 95.3, 97.2, 95.8% |
| | CPU | | The same |
| 9,000 relays, 100 nodes | Verified | 64, 69, 96% | 62, 87, 93% |
| | CPU | | 7% more |

The second run was short of CPU, and five of its six runs missed the promise. [Late probes](bugs/busy-machines-report-nothing.md) are the likely cause. Its waits were not kept.

## With the second set of mends, at 6a7f4dfe

The larger run had epochs of 60 s, so that it was not short of CPU.

| Run | Figure | 6fb40cba | With the mends |
|---|---|---|---|
| 9,000 relays, 100 nodes | The slowest node served after | 1.62 to 1.83 s | 1.63 to 1.72 s |
| | CPU for a node | | 16% more |
| | Verified | 97.5 to 97.7% | 96.9 to 97.1% |
| | Accepted | 0.3% | 0.3 to 0.6% |
| 3,000 relays, 16 nodes | The wait | | The same |
| | Verified | 96.9 to 97.1% | 95.4% |
| | Accepted | 0.4 to 0.9% | None |

## With the third set, at feac6038

These runs had 9,000 relays on 100 nodes, epochs of 60 s and 25 s of warm-up. Every verdict met its deadline of 60 s, but the waits were not kept.

| Figure | 6fb40cba | With the mends |
|---|---|---|
| CPU for the whole run | 2,426 to 2,538 s | 2,633 to 2,734 s |
| Verified | 97.4 to 97.6% | 96.8 to 96.9% |
| Accepted | 0.3% | 0.3 to 0.7% |

## With all of them, at 205456d5

These runs were like the last.

| Figure | 6fb40cba | With the mends |
|---|---|---|
| The slowest node served after | 1.62, 1.66, 1.73 s | 1.48, 1.73, 1.94 s |
| CPU for the whole run | 2,530 to 2,605 s | 2,635 to 2,832 s |
| Verified | 97.4 to 97.5% | 96.9% |
| Accepted | 0.3% | 0.3 to 0.5% |
