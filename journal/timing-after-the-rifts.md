# Version 6 with rifts, beside release 0.5.0

**A judging takes about three quarters of the release's time, and a node 0.90 of its CPU, with 18% more memory. The lab's spoiled wait is unchanged.**
Judging again takes 0.61, which misses [the aim of 0.53](judging-again.md). The CPU misses [the 0.69 that we needed](node-cpu.md).

## The runs

Release 0.5.0 is b1dc2578, on version 5. The new code is 0009218b, on version 6. They took turns three times, the release first, with no warm-up.
A virtual machine with 32 AMD EPYC cores and no AVX-512 VNNI ran nothing else, though its host had other tenants. The node, the lab and the judgings ran side by side, on cores of their own. `R` is 5 or 6.

```sh
make configured && cmake --build build --target driftway-audit driftway-lab crowd close_path audit_bench
taskset -c 22 build/bench/audit_bench --benchmark_filter="^verdict$R/30000" --benchmark_repetitions=3
taskset -c 22 build/bench/close_path 30000   # After audit_bench has ended.
taskset -c 26-31 bench/node/volunteer.py build/driftway-audit DIR --rules $R --relays 30000 --nodes 4 --epochs 2 --epoch-seconds 45
taskset -c 0-19 build/driftway-lab run --relays 3000 --nodes 16 --uneven --epochs 1 --epoch-seconds 60 --warm-up-seconds 10 \
  --deadline-seconds 36 --family spread --seed 4127 --worker-threads 1 --line-mbit 10 --relays-per-line 1000 --two-reports --stall \
  --least-verified 0 --most-accepted 1 --out DIR2
```

Figures are in the order of the runs. A ratio is the new median over the release's.

| | 0.5.0 | 0009218b | Ratio | Each pair |
|---|---|---|---:|---|
| **One judging of 30,000 relays, ms** | | | | |
| With 15% false claims (`audit_bench`), median of three | 2,359, 1,549, 1,625 | 1,270, 1,176, 1,564 | **0.78** | 0.54, 0.76, 0.96 |
| Calm (`close_path`), least of three | 1,650, 1,325, 1,572 | 1,154, 1,457, 996 | **0.73** | 0.70, **1.10**, 0.63 |
| Calm, again. The release repeats a whole judging. | As above | 964, 1,057, 831 | **0.61** | 0.58, 0.80, 0.53 |
| **A node at 30,000 relays** | | | | |
| CPU for an epoch, s | 6.45, 6.04, 5.98 | 5.44, 5.78, 4.86 | **0.90** | 0.84, 0.96, 0.81 |
| Peak memory with no route used, MB | 176, 177, 177 | 208, 208, 207 | **1.18** | 1.18, 1.18, 1.17 |
| From the close to its seal, ms | 759, 823, 791 | 1,021, 1,003, 919 | **1.27** | 1.35, 1.22, 1.16 |
| **The lab, with 3,000 relays on 16 nodes** | | | | |
| Spoiled wait at 99%, s | 1.92, 2.04, 2.40 | 2.02, 2.05, 2.01 | **0.99** | 1.05, 1.00, 0.84 |
| Honest relays verified, % | 64.0, 67.4, 67.6 | 83.1, 83.5, 82.9 | | |
| The same world without packets, % | 85.4 | 84.4 | | |
| False claims accepted, of 459 | 0, 0, 0 | 0, 0, 0 | | |
| The probes' lateness, median, ms | 4.1, 1.9, 1.9 | 0.64, 0.56, 0.59 | | |
| The same at 99% | 220, 180, 180 | 3.2, 2.9, 2.9 | | |
| Its cores' load over 30 s of probing, % | 23, 25, 27 | 17, 15, 15 | | |
| **All cores' wait for the host, s** | **339**, 2, 10 | 45, 3, 9 | | |

These are all of `audit_bench`'s judgings, in elapsed ms.

| Run | 0.5.0 | 0009218b |
|---|---|---|
| 1 | 2,137, 2,369, 2,359 | 1,270, 1,230, 1,310 |
| 2 | 1,404, 1,549, 1,877 | 1,182, 1,176, 1,163 |
| 3 | 1,495, 1,625, 1,767 | 1,564, 1,282, 1,590 |

## How far they hold

- **The judgings are noisy.** The two builds' ranges overlap for a first judging, and the host disturbed the release's first run. Without the first pair, the ratios of the means are 0.86 with false claims, 0.85 when calm, 0.65 again and 0.89 for a node's CPU.
- **A node's figures are of one epoch in each run.** All three of the new code took less CPU than any of the release, and all three sealed later. We did not trace the later seal.
- **`volunteer.py` was stopped once it had printed the peak.** So its last check of the verdict against the seals did not run, and the peak with every route is not measured.
- **The lab's wait is of a small network.** With 16 nodes, 99% is the slowest. No node was killed, and every epoch was complete and decided in view 0.
- **The shares verified do not compare the rules,** which are a point apart without packets. The release's probes came late, although the lab's cores were three quarters idle. We did not trace why, and the lab's own code also differs between the commits.
