# Version 5 beside release 0.4.0, on a quiet machine

**The local waits and a node's CPU miss their targets. Memory at 100,000 relays holds only as a ratio. The other local rows hold.**

## The runs

Release 0.4.0 is 17068b00, and version 5 is 67acfb65. The calm row is of 85fe3e04, whose rule had one network, but there nodes judge before the close.
A virtual machine with 32 EPYC cores ran nothing else, though its host had other tenants. Waits end when a client has fetched the verdict from the slowest node that stayed up, or from 99% in the simulation.
Each target was set beside a figure of 0.4.0, which gives the ratio to meet.

| Row | Must | Its ratio | Version 5 | 0.4.0 | Ratios | Holds | Floor |
|---|---|---|---|---|---|---|---|
| 9,000 relays on 100 nodes, calm, s | 1.1 | 0.6 | 1.99, 1.90, 1.84 | 19.8, 1.94, 1.37 | 0.10, 0.98, 1.34 | **No** | 0.43 |
| The same with faults | 2.8 | 0.61 | 6.3, 13.2, 4.1 | 7.8, 22.5, 9.0 | 0.80, 0.59, 0.46 | **No** | 1.1 |
| Spoiled, 23,000 simulated nodes | 7 | | 6.3, 6.2, 6.8 | | | Yes | 3.0 |
| 100,000 relays on 5,000 simulated nodes | 20 | | 15.2, 15.1, 15.0 | | | Yes | 8.3 |
| CPU for an epoch at 30,000, s | 4.5 | 0.63 | 6.2, 5.8, 4.8 | 7.2, 7.9, 8.5 | 0.86, 0.73, 0.56 | **No** | 2 |
| Memory with every route at 30,000, MB | 240 | 0.67 | 229, 220, 229 | 351, 358, 351 | 0.65, 0.62, 0.65 | Yes | 45 |
| The same at 100,000 | 600 | 0.73 | **620, 617**, 599 | 1,249, 933, 1,052 | 0.50, 0.66, 0.57 | As a ratio | 145 |
| An explanation after other routes at 100,000, s | 5 | 0.16 | 3.2, 3.4, 2.6 | 36, 49, 19 | 0.09, 0.07, 0.14 | Yes | |
| A new node at 100,000, s | 60 | | 52.2, 51.6, 52.6 | Cut off | | Yes | 39 |
| The mean refresh at 9,000, KB | 36 | | 35.2, 33.9, 34.6 | | | Yes | 23 |

[The run on separate machines](thousand-machines.md) has the one row that is not local, and misses it.

- **The lab's rows** took turns, with `driftway-lab run --relays 9000 --nodes 100 --uneven --epochs 1 --epoch-seconds 60 --warm-up-seconds 12 --deadline-seconds 60 --family spread --least-verified 0 --most-accepted 1`. Faults add `--two-reports --stall --kill-at 1 --kill-share 0.05 --down-seconds 8`. In the second pair with faults our cores waited 356 and 111 s for the host. We do not know why 0.4.0's first calm run was so slow.
- **Those runs fill the machine,** and a hundredth of the probes came 0.7 s late or more in the calm ones. So version 5 verified 70 to 85% of the honest relays, and 0.4.0 verified 74 to 82%. They say nothing of accuracy.
- **A node's rows** are from `volunteer.py --nodes 4`, beside the other benchmarks on cores of their own. The releases took turns at 30,000 relays, and ran side by side at 100,000. There our limit of 520 s ended each of 0.4.0's runs before its new node was level.
- **The simulation** had seeds 1 to 3, and each run was decided in its first live leader's view. It charged 1.8 and 6.2 s for a judging, and its floors do too. `close_path` measured 1.4 and 5.8 to 6.5 s. Release 0.4.0 has no such benchmark, and the 77,000 nodes of a real network of 100,000 do not fit.
- **The refresh** had seeds 9101 to 9103. The floors of the lab's and the node's rows were not computed again for version 5.

**A node's own verdict comes later than the table.** The slowest had it after 2.9, 2.8 and 2.6 s when calm, and 8.8, 44 and 6.2 s with faults. Nodes without a seat fetch the block only after the seal, but we did not trace the 44 s. Killed nodes took 25 to 54 s, and 42 to 49 under 0.4.0.

An earlier series, of 7fceeccb with one network, had its faults in epoch 2. Members served clients by 4.0, 3.6 and 3.9 s, and the slowest node its own verdict by 6.3, 7.1 and 7.0. Release 0.4.0 took 6.4, 5.5 and 4.8.
Its epoch 1 was meant as the calm row, but 0.4.0 signs two reports whatever `--faults-from` says.

## What stands before each floor

| Row | Cause |
|---|---|
| Calm | The median member has the decision at 0.5 to 0.7 s, and the table at 1.0 to 1.2. Between them 77 members check the openings and make the next state, on 32 cores. The slowest fetch comes up to 0.7 s after the last table, which we did not profile. |
| With faults | In the best run the proposal came at 0.45 s, the block at 1.2, the decision at 1.8, the judging at 3.4 and the table at 3.6. So the largest part is that all members judge at once on shared cores. |
| The simulations | [Pieces that cross two lines, the votes, and the flood](full-size.md#what-stands-before-the-floor) |
| CPU | The profile is flat. With one network, reports' signatures took 22%, judging 25%, the history 9%, the store 7%, the next draw 5% and the dealings 3%. The second network adds about 0.5 s. Another 8% went to handshakes with a crowd whose few nodes hold all the seats. |
| Memory | At 100,000 the peak is at or near an old epoch's explanation, which runs the whole rule. [An idle node has 260 MB](node-memory.md#what-stands-between-these-and-the-goals). |
| An explanation | It draws the schedule again, and runs the proof twice. |
| A new node | It downloads a state and a block, and then judges, with 14 to 16 s of CPU. |
| The refresh | The floor counts only signatures, keys and new addresses, and no changed finding. |

## What was not built

| Option | Why not |
|---|---|
| Free the draw's common form before an old epoch is explained | It would save 18 MB at 100,000, by calculation. But the frozen rules' explanations keep a reference to it. |
| Sum a batch of signatures in buckets | A page has about 45 reports, and by our count that gains nothing under a few hundred. |
| One inversion for all of the beacon's weights | Revealing takes 4 ms, and checking the openings 25. |

## A state's difference

Under version 5 every row of a state changes each hour, and packing its difference took 2.9% of a node's CPU. These are two states of 9,000 relays, each of 3.2 MB, and two verdicts.

| zstd's level | One long match is tried in | State, KB | ms | Verdict, KB |
|---|---|---|---|---|
| 3, as before | 16 places | 1,069 | 41 | 60 |
| 1 | 16 | 968 | 30 | 71 |
| **1, now for states** | **32** | **938** | **23** | 71 |
| 1, with matches of 64 bytes | 64 | 1,087 | 22 | 75 |
| 9 | 16 | 657 | 95 | 57 |

Verdicts keep level 3. In a whole node of 30,000 relays a state now takes 2.53 MB for 2.70. Version 4's take 0.28 MB for 0.26, at 9,000. Level 9 would save a tenth of the disk, for 5% more CPU.
