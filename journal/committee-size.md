# The committee's size

A seat links to every other seat, a dealing has a share for each, and a block holds f+1 dealings. So the committee's
costs grow with the square of its size, and we feared that 256 seats would dominate the wait and a volunteer's traffic.
The size is a field of genesis, so the losers need no patch.

```
build/bench/network_bench --nodes 300 --epoch-seconds 400 --seats SEATS [--faults]
```

This is the simulator with 9,000 relays, one seed each, at `67c6a9c`. Time is virtual, and computing takes none.

| Seats | 64 | 128 | 256 |
|---|---|---|---|
| Close to seal: median, 99% | 1.2, 1.8 s | 1.0, 1.7 s | 0.8, 1.6 s |
| The same with `--faults` | 2.3, 2.9 s | 3.3, 4.1 s | 1.9, 2.7 s |
| Leaders who failed in that run | 1 | 2 | 1 |
| A seated node's mean traffic, and the part after the close | 5.2, 0.17 MB | 5.7, 0.29 MB | 7.1, 0.54 MB |
| Another node's | 5.1 MB | 5.4 MB | 6.5 MB |
| Block | 2.20 MB | 2.33 MB | 2.88 MB |
| Chance that 1,350 colluders draw more than f seats, from a pool of 9,000 | 9e-5 | 1e-7 | 4e-14 |
| From the least pool, of 6,750 | 5e-3 | 2e-4 | 1e-7 |

The last two rows are the hypergeometric tail, for each daily draw.

The fear was wrong. The wait is a few round trips whatever the size, and each failed leader adds about 1.1 s. It is even
shorter with more seats here, since more of the 300 nodes then hear the votes themselves.

What 256 seats do cost is bytes that everyone keeps: the dealings are a quarter of the block, about 6 GB of log a year
more than with 64. A seat's processor time is in [node-cost.md](node-cost.md). We did not measure it at the other sizes.

We keep 256. With 64, the colluders would capture a committee once in 30 years, and within a year if a quarter of the
relays were cut off at each draw. With 128 that second figure is 14 years. A capture can fork the log, and nothing above
is worth that.

## 512 seats

With colluders silent, 256 seats bear the loss of only 14% of the honest. A larger sample needs a smaller share for a quorum at the same risk of capture, so it bears more. [version-3.md](version-3.md#the-committee) has those sums.

[512-seats.patch](committee-size/512-seats.patch), on `575b48b`, builds 512 seats with a quorum of 332. Only the first 256 deal and open the beacon.
Clients of 0.3.0 take exactly 342 signatures, so a node waits up to 4 s for that many before it seals with 332. The quorum is a field of `Thresholds`, but follows from the size. A state that carries it was not built.

```
build/bench/network_bench --relays 3000 --nodes 600 --epoch-seconds 400 --seats SEATS --seed SEED
build/driftway-lab run --relays 1000 --nodes 24 --lone-seats 8 --lone-relays 4 --epochs 1 --epoch-seconds 60 --seats SEATS --seed SEED --out OUT
```

Both ran under version 2 of the rules, on a busy machine. The simulator had two seeds, side by side. The real runs had three, alternating, on four cores.

| Seats | 256 | 512 |
|---|---|---|
| Simulator: close to seal, median | 0.91, 0.89 s | 0.86, 1.00 s |
| The worst node | 1.46, 1.51 s | 1.57, 1.86 s |
| Nodes with a seat, of 600 | 212, 218 | 359, 358 |
| A member's traffic after the close | 0.77, 0.76 MB | 1.11, 1.17 MB |
| Its messages then | 2,580, 2,790 | 4,310, 4,560 |
| Its protocol thread's time then | 0.23, 0.26 s | 0.46, 0.54 s |
| Real processes: close to served, median | 1.30, 1.13, 1.08 s | 1.59, 1.54, 1.25 s |
| A client's bundle, for 600 relays | 13,156 bytes | 18,618 bytes |
| `fetch` of 0.3.0, across a handover | Works, in 22 to 38 ms of processor time | Works, in 33 to 42 ms |

These chances are computed, for one draw from 9,000 relays.

| Seats and quorum | 256, 171 | 512, 332 | 512, 342 |
|---|---|---|---|
| Stalled by the loss of a quarter of all relays, with colluders voting | 1.1e-3 | 4.9e-8 | 7.1e-6 |
| The same with colluders silent | 0.99 | 0.99 | 1.0 |
| Stalled by the loss of 18.5% of the honest, with colluders silent | 0.17 | 0.012 | 0.097 |
| Captured by 25% | 1.1e-3 | 7.5e-3 | 4.5e-6 |

**We keep 256.** Members would hardly notice 512, but three things count against it.

- Every client pays 5.5 KB more each hour, on a refresh of 13 KB. At two million clients that is 11 GB an hour from volunteers' mirrors.
- It does not change the outcome of the loss that we care about. 256 seats bear a quarter 999 times in 1,000 if the colluders vote, and neither size does if they are silent.
- The gain from the smaller quorum comes just when fewer than 342 seats sign. Clients of 0.3.0 reject those seals, and one such handover strands them until they get a new checkpoint.

A network that wants the last column can have it today, with `--seats 512` in its genesis. Its beacon then has 512 shares, which we did not measure.

## The odds

This prints the table of [guarantees.md](../docs/guarantees.md#the-chance-that-a-committee-fails):

```python
from math import comb


def over_f(pool, bad):
    return sum(comb(bad, k) * comb(pool - bad, 256 - k) for k in range(86, 257)) / comb(pool, 256)


print(over_f(9000, 1350), over_f(6750, 1350), [over_f(9000, 1350 + round(7650 * down)) for down in (0.05, 0.1, 0.2)])
```
