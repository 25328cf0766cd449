# In very short epochs a large node's own probes filled its line

Status: open

- **Found by** a model that tested the page.
- **How it showed.** `driftway-lab run --relays 600 --nodes 5 --epoch-seconds 20` verified about 75% of the honest, and raised false alarms for one node.
- **Cause.** That node has 120 relays on 12 Mbit/s. Its 10,300 pairs must fit 12 questions and 12 answers into 9 s, which takes 17 Mbit/s each way. The line's queue never emptied, so no sample was true.
- **Fix.** A pair's first two rounds go at half of the rate limit at most. Only its quickest answer counts, so the later rounds may fill the line. All nodes begin together, so the partners' questions are slow then too. Hourly epochs are never near the limit, and do not change.

  | In the test's model of that line | Pairs within 1 ms of the truth | Turns |
  |---|---|---|
  | As before | 0.1% | 9 |
  | [One slow round](../probes/slow-first-round.patch), which was tried first and given up | 79.7% | 8 |
  | **Two** | 95.2% | 7 |
  | Three | 99.1% | 6 |
  | A limit of 7,000 a second throughout | 98.9% | 5 |

  Two are what the spare rounds' time pays for, so a node that had time for 12 turns still has. Three did no better on real nodes, at 94.7 to 95.3% on seed 1. Slowing down only once answers queue was not built: a full line looks like a far partner from the first packet on.

  | That command with `--seats 16 --epochs 3`, on two cores | Verified before | After | Excess at 99%, before | After |
  |---|---|---|---|---|
  | Seed 1, by which two rounds were chosen | 74.8 to 75.0% | 94.7% at worst | | |
  | Seed 2, which gives 90.9 to 91.3% without packets | 71.5 to 72.0% | 90.9 to 91.1% | 73 to 160 ms | 2.2 to 3.8 ms |
  | Seed 3 | 74.8 to 75.8% | 96.0 to 96.1% | 73 to 200 ms | 2.2 to 3.9 ms |
  | Seed 1 with no slow line, for the cost | 95.0 to 95.5% | 95.0 to 95.5% | 0.5 to 0.6 ms | 0.5 to 0.6 ms |

- **Left.** A line must still carry those slow rounds, which take 7.5 Mbit/s each way at the default limit. On a slower one, such short epochs need a lower `probes_per_second` on all nodes.
- **Test.** `ShortWindow.LeavesALargeNodesLineFreeForSomeOfEachPairsTurns`.

## Open again

The fix moved the line that is needed from 17 Mbit/s to 7.5, and did not end the fault. `ShortWindow.LeavesALineOfHalfThatFreeToo` is the expected failure, at 6 Mbit/s. It takes epochs of seconds and over a hundred relays on one node.
