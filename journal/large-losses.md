# Losing many relays at once

Tor's three largest providers hold a quarter of its relays. The question was whether the log and the verdicts go on without them.

```
run="build/driftway-lab run --relays 9000 --nodes 20 --warm-up-seconds 25 --family spread"
$run --seed 1 --epochs 3 --term-epochs 3 --epoch-seconds 180 --lose 0.25 --lose-region --lose-at 0.4 --out region
$run --seed 2 --epochs 2 --term-epochs 2 --epoch-seconds 170 --lose 0.25 --lose-at 0.98 --out handover
$run --seed 3 --epochs 3 --term-epochs 3 --epoch-seconds 150 --lose 0.4 --lose-at 0.2 --back-after-seconds 180 --stall --out return
```

Each ran once, on six cores of a busy machine, with an early draft of version 3's rule.
The log went on, but the verdicts fell short. Each cell has the honest survivors that were verified, and the false claims that were accepted, in %.

| Run | Epoch 1, of the loss | Epoch 2 | Epoch 3 | The same plot without packets or loss, in epoch 1 |
|---|---|---|---|---|
| `region` | 95.3, **30.0** | 96.2, 0 | 96.4, 0 | 96.0, 0.5 |
| `handover` | 92.2, 0 | 92.4, 0 | | 92.4, 0 |
| `return` | **69.0, 30.6** | **68.9, 30.1** | **68.5, 28.0** | 93.4, 6.9 |
| `region` again, at `2b247572` | 96.0, **10.4** | | | |
| `return` again, likewise, back after 130 s | **64.1, 26.8** | **64.9, 28.9** | | 94.8, 5.3 |

In `region` and `return` the nodes died in the middle of the probing, so their relays had answered some partners, but filed no report. That was the network's first measured epoch, and the liars were founders with standing.
In `return` the harm outlasted the loss, and we did not find why. The later draft hears no town that hardly reports, which mended a part of `region` alone.

## With silent colluders, and the later rule

Each row is one run, with 9,000 relays on 20 or 25 real nodes, and 15% colluding. Whole honest nodes died. *Verified* is a share of the honest survivors, and *accepted* of the false claims, both in the worst epoch.

| Loss | Colluders | Dead seats in each committee in turn | The log | Verified | Accepted |
|---|---|---|---|---|---|
| A quarter, 2 s before a handover | Vote | 75, 54, 0 | Served within 1.6 s | 96.6% | 0 |
| 14% of the honest, in one region, in mid-term | Do not vote | 34, 0 | Within 1.5 s | 98.3% | 0.1% |
| The same share, 2 s before a handover | Do not vote | 27, 37, 0 | No pause | 97.9% | 0.4% |
| 28% of the honest, in one region, in mid-term | Vote, but file no reports | 54, 45 | Every epoch was complete. | 98.3% | 0 |
| A quarter, in one region, in the network's first measured epoch | Vote | 70, 0 | Within 1 s | 95.1% | **8.5%**, and then 0 |
| A quarter, in one region, for 70 s around that epoch's close | Do not vote | 68 | Paused, until 18 s after the return | **93.7%** | **2.4%** |
| 40%, for three minutes from early in that epoch | Do not vote | 89 | Paused, until 10 s after the return | **60%** | **29%** |

The last three miss the promise of accuracy. In the second of them the world misses it without a loss too. The others met [a fault at launches that trust liars](bugs/a-thin-first-epoch-seats-liars.md). It is mended only in part. These runs and the next section's are of version 3 of the rules, and were not repeated under a later one.

The commands are in the table's order. Each ran once, on 24 cores of a busy machine. The second and third ran at `92df7b7e`, and the rest on builds from just before `1acb52bd`.

```
run="build/driftway-lab run --relays 9000 --warm-up-seconds 25 --family spread --epoch-seconds 120 --out OUT"
$run --nodes 20 --seed 2  --epochs 4 --term-epochs 2 --lose 0.25  --lose-at 0.98
$run --nodes 25 --seed 11 --epochs 4 --term-epochs 4 --lose 0.119 --lose-at 1.4 --lose-region --stall --deadline-seconds 120
$run --nodes 25 --seed 12 --epochs 4 --term-epochs 2 --lose 0.119 --lose-at 0.98 --stall --deadline-seconds 120
$run --nodes 25 --seed 13 --epochs 4 --term-epochs 4 --lose 0.238 --lose-at 1.4 --lose-region --mute --deadline-seconds 120
$run --nodes 20 --seed 1  --epochs 3 --term-epochs 3 --lose 0.25  --lose-at 0.4 --lose-region
$run --nodes 20 --seed 14 --epochs 2 --term-epochs 3 --lose 0.25  --lose-at 0.9 --lose-region --stall --back-after-seconds 70
$run --nodes 20 --seed 3  --epochs 3 --term-epochs 3 --lose 0.4   --lose-at 0.2 --stall --back-after-seconds 180
```

- In seed 12 the second committee had 45 colluding seats and 37 dead ones, which is four short of a stall. So 14% is near the edge, as the sums say.
- In seed 13 only 5,464 relays reported, and the pool's floor is 6,750. It was topped up with the dead, who had reported more lately than the colluders. So the next committee had 45 dead seats and no colluding one.
- Without packets or a loss, seed 14 verifies 94.8% and accepts 2.9%, and seed 3 verifies 94.7% and accepts 5.3%.
- Only the losses during the probing of the first measured epoch let more liars in. That is [an open bug](bugs/a-thin-first-epoch-seats-liars.md).

## More colluders

```
build/driftway-lab run --relays 800 --nodes 8 --epochs 2 --epoch-seconds 55 --deadline-seconds 20 --warm-up-seconds 15 \
    --family spread --colluders SHARE --stall --two-reports --out OUT
```

At `e23c00c9`, 20, 25 and 33% left 84, 97 and 80% of the honest verified, and got 1.3, 7 and 11% of the false claims accepted. The last stalled with its second committee.

Each column is one run of two epochs, with 9,000 relays on 20 real nodes and 256 seats. The colluders lied about their places, signed two reports each, and kept their seats silent.

| Colluding | 20% | 25% | 33% |
|---|---|---|---|
| Their seats in the first committee | 50 | 58 | 76 |
| The log | Served within 2.2 s | Within 3.0 s | Stalled with the second committee |
| Honest relays verified, in the worse epoch | 99.2% | 98.6% | 95.7% |
| False claims accepted, in the worse epoch | 0 | 0 | 0.1% |
| Computed for 9,000 relays: a committee is captured | Once in 17,000 years | Once in 2.5 years | On 44% of days |
| The same, if they can also keep a quarter of the relays from reporting before each draw | Once in 135 days | On half of the days | Always |

Each column has one world and one plain attack, so it is no bound on accuracy.

That table is of full size, on the build of the runs above. They had `--relays 9000 --nodes 20 --epoch-seconds 120 --deadline-seconds 60 --warm-up-seconds 25`, and the seeds 20, 25 and 33.
The last stalled with its second committee too. Its colluding seats were not counted, but by the sums they are over f in 44% of draws.
