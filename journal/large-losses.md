# Losing many relays at once

Tor's three largest providers hold a quarter of its relays. The question was whether the log and the verdicts go on without them.

```
run="build/driftway-lab run --relays 9000 --nodes 20 --warm-up-seconds 25 --family spread"
$run --seed 1 --epochs 3 --term-epochs 3 --epoch-seconds 180 --lose 0.25 --lose-region --lose-at 0.4 --out region
$run --seed 2 --epochs 2 --term-epochs 2 --epoch-seconds 170 --lose 0.25 --lose-at 0.98 --out handover
$run --seed 3 --epochs 3 --term-epochs 3 --epoch-seconds 150 --lose 0.4 --lose-at 0.2 --back-after-seconds 180 --stall --out return
```

Each ran once, on six cores of a busy machine, with an early draft of version 3's rule. [guarantees.md](../docs/guarantees.md#when-many-relays-die) has what the log did.
The verdicts fell short. Each cell has the honest survivors that were verified, and the false claims that were accepted, in %.

| Run | Epoch 1, of the loss | Epoch 2 | Epoch 3 | The same plot without packets or loss, in epoch 1 |
|---|---|---|---|---|
| `region` | 95.3, **30.0** | 96.2, 0 | 96.4, 0 | 96.0, 0.5 |
| `handover` | 92.2, 0 | 92.4, 0 | | 92.4, 0 |
| `return` | **69.0, 30.6** | **68.9, 30.1** | **68.5, 28.0** | 93.4, 6.9 |
| `region` again, at `2b247572` | 96.0, **10.4** | | | |
| `return` again, likewise, back after 130 s | **64.1, 26.8** | **64.9, 28.9** | | 94.8, 5.3 |

In `region` and `return` the nodes died in the middle of the probing, so their relays had answered some partners, but filed no report. That was the network's first measured epoch, and the liars were founders with standing.
In `return` the harm outlasted the loss, and we did not find why. The later draft hears no town that hardly reports, which mended a part of `region` alone.

**This is open, and has no test yet.** Three runs are still owed: these on the finished rule, seed 3 on real nodes without a loss, and a loss after some calm epochs.

## More colluders

```
build/driftway-lab run --relays 800 --nodes 8 --epochs 2 --epoch-seconds 55 --deadline-seconds 20 --warm-up-seconds 15 \
    --family spread --colluders SHARE --stall --two-reports --out OUT
```

These gave [the table](../docs/guarantees.md#with-more-than-15-colluding) for 20, 25 and 33%, at `e23c00c9`. With one small world for each share, the accuracy shows only the trend.
