# A volunteer's node in a large network

A volunteer has one core, 1 GB, 20 GB of disk and 10 Mbit/s. The network has 30,000 relays, and must not collapse at 100,000.
Version 3 had made a node dearer: a state is three times as large, and there are a history, explanations and previews.

## The benchmark

The lab needs 30 ms of CPU for each relay's probes, so it cannot play these sizes on a few cores. `bench/node/volunteer.py` runs the real program, of any release, beside a `crowd`:
one to three real nodes that host all other relays, make up their reports from a lab world, and check no signatures.

Every run here shared three cores of a machine with a load of 100 to 400. CPU times varied by about 15% with that load. Three runs were discarded because other work left their epochs incomplete.
The last two ran beside others, and the build before them took 6.1 and 6.3 s. Epochs lasted 21 to 80 s, so what a node spends on idling through an hour is missing. The crowd has few links, so its traffic says little.
The two builds were not run in turn: the release ran twice, half an hour before the others, and never at 100,000.

| At 30,000 relays | 0.3.0 | Before | After | Needed, and wanted |
|---|---|---|---|---|
| CPU an epoch, s | 4.9, 4.5 | 8.4, 8.2 | **7.1, 7.2** | 5, 3 |
| Peak memory with no route used, MB | 186, 189 | 280, 287 | 241, 273 | |
| With every route used | 348, 342 | 489, without `partners` | **349** | 300, 150 |
| Disk for an epoch, MB | 10.5, 10.9 | 14.6 with its state whole | **6.6** | 6, 4 |
| Restart, s | 5.9, 6.8 | 9.0 | 0.7 to 1.0 | |
| New node, s, with three peers | 42, 90 | 43 | 21 | |

| At 100,000 | After | Needed, and wanted |
|---|---|---|
| Peak memory with every route used, MB | **820** | 800, 400 |
| Restart, s | 3.0 to 3.1 | 4, 3 |
| New node with two peers, s | **105, 63, 77** | 60, 35 |

At 30,000 the peak comes when the node judges while it holds an explanation. A run without that had 292 MB.

## What each change gained

Changes that share a row were measured only together.

| Change | Gain |
|---|---|
| Only a founder's first start checks the founders' keys. The genesis, the state and the directory are each decoded once, and not two or three times. | Restart from 9.0 s to 0.8 |
| Heaps are trimmed after work, chores take turns, and the history keeps the last epoch's timings. | 283 MB to 239, and 8.3 s to 7.1 |
| The history and the health use the node's own `Context`. The rule and the checking of reports became quicker at the same time, and the clients' ledger was added. | 7.1 s to 6.2 |
| One heap on one core | 227 MB to 209, in one run each. At 100,000 it showed no gain. |
| Answers over 2 MB lie in the data folder. | Each listener held about 55 MB of them. The kernel can now take that back. |
| A preview or an old epoch's partners drop the explanation first, and `partners` keeps no copy of the epoch. | At 100,000, from 994 MB to 820 |
| States as a chain of differences, with one whole in 24 | 1.06 MB, against 7.8 whole |
| Verdicts as differences | 1.21 MB to 0.26 |
| Columns for blocks of version 3 | 5.53 MB to 5.23 |
| A state comes from several peers, and the keys go unchecked. | New node from 43 s to 21 |
| The directory's patch | At 100,000 relays an edition with 100 new keys took 0.5 MB, polls included, against 12 MB. Nearly all of it was polls, which now ask for a range. That last step is not measured. |

## What failed

- Other zstd settings for a state's difference gave 1.34 to 1.54 MB, against 1.33, and 7.6 without long matches. XOR of rows that were lined up by hand gave 1.24, and 1.67 by columns. None was worth code of our own.
- The first design rested eleven states on the twelfth. A difference over four epochs is two thirds larger than over one, and a keeper lost the base. A step of the chain takes 4 ms to read.
- Drawing shares by runs of epochs would help keepers most. But nodes of two releases must agree on the shares, so it was not built.

## What stands in the way

- **CPU.** A third is checking signatures, and a quarter is the rule and its schedule. Those alone are over 3 s. The history takes 8%, and the clients' ledger and the store about 5% each.
- **Memory.** At 100,000 an idle node holds about 380 MB, and an explanation as much again. Half of the latter is the rule's 24 bytes for each timing. The rest is the roster in its many forms: the founders, the state, the directory, the keepers, and each copy that a chore decodes. One compact roster that all share would be the next step.
- **Disk.** A block is 5.2 MB: 1.9 of signatures, 0.7 of dealings, and round trips that hardly compress. Both ends of a pair report nearly the same, which might save 1 MB, but the store would need the schedule.
- **A new node** needs a state and a block, 56 MB, which is 45 s of its line, and must then judge. To reach 35 s it would have to take the sealed verdict and the next state on the committee's word. Peers that probe serve 600 KB/s each, so with two of them the time depends on luck in choosing links.

## Commands

These are single runs. The first three are seconds of CPU from `bench/node/launch.sh`, and the rest are elapsed seconds from `volunteer.py --commands`.

| Relays | 1,000 | 30,000 | 100,000 | 250,000 |
|---|---|---|---|---|
| `init --fleet`, with the requests | 0.3 | 9.7 | 33 | 84 |
| `genesis` | 0.25 | 9.5 | 34 | 88 |
| `directory` | 0.02 | 0.3 | 1.1 | 3.3 |
| `export`, `recompute` | | 14.7 beside a judging node, 6.0 | 19, 19 | |
| `history round-trips` | | 10 | 27 | |
| `doctor` | | 1.4 | 12, in a stall | |
| `fetch`, `watch`, `checkpoint` | | 0.4 to 0.7 | 1.2 to 1.5 | |

`genesis` now uses all cores. `export`, `recompute` and `history round-trips` take 640 to 690 MB at 100,000, so they do not fit beside a node in 1 GB.

## 250,000 relays

A real node took 250,000 reports from a crowd of one, and sealed the first epoch with the same verdict. That took 46 s from the close on a shared core, and 1.4 GB. No route was tried at that size.
Three things stood in the way. The lab's ids fell out of order beyond 100,000. Downloads ended at 64 MiB, which is less than such a state. And a node searched all its relays for each one's predecessor.
