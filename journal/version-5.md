# Putting version 5 on nodes

A model made these choices. [rule-5.md](rule-5.md) has the rule, [attendance.md](attendance.md) who counts, and [restart.md](restart.md) the restart. [docs/formats.md](../docs/formats.md) has the bytes.

## What it seals that version 4 does not

| In | What |
|---|---|
| A state | Each relay's attendance, the regulars of this epoch and the last, the electorate's hash and the weights' name |
| A relay's standing | Rule 5's, and the number of the last hearing that judged it |
| A report | The pledge bit. Its signature is valid by the cofactored equation. |
| Signatures | Two purposes: a bare pledge, and an endorsement |
| A list | `directory_size` is 0 if the directory does not state it. |
| A genesis | Format 6 starts on version 5. Its founders are qualified. |

The statement, header, verdict, table and deltas keep their bytes. So clients of 0.4.0 follow a network through the switch, until its first restart.

## The first state is version 4's

Nodes of 0.4.0 help to seal the last epoch of version 4, and that statement hashes the next state. So the first state of version 5 cannot have anything new, though the plan had assumed that it would.

Its attendance is derived when it is read: each relay that was steady in the last day and has ever reported counts as a founder. A restart from that one state must carry the whole state as its proof, 10 MB at 30,000 relays, since it has no electorate's hash.

The first draft counted its places from those that were steady *now*. A bad directory at the switch then left 30 places of 100, and 30 reports completed an epoch. `ReplacedIds`, a test of version 4, showed that once it ran under both.

## The pledge bit

It first stood beside the flag of a short report, in `relay`. But a receipt is checked against that field, so every program that followed the manual of 0.4.0 refused its own receipts. The history check, which is such a program, showed it.
It is now the top bit of `newest_rules`. Version 4 goes on reading those 16 bits as a number.

## Standing

Rule 5 names kept partners by small tags, and gives a free tag to the next newcomer. The log, though, keeps the standing of a relay that has left for six weeks. It would come back with another's tag, and with six epochs of proof.
So each relay's memory counts the hearings. One that missed the last is still a witness, but has no tag, pairs or proof. The same test covers standing that version 4 left among the former relays.

An epoch's number would not have served, since numbers start again in a genesis that takes over standing.

## Naming the weights

| Design | Trouble |
|---|---|
| Reports signal a hash, and the notice carries it | 32 bytes in each report, and a second kind of upgrade with its own count |
| The genesis names them | A refit could then never happen. |
| Nothing names them | A build with other weights computes another verdict, and stops with no hint of why. |
| **A refit is the next version number, with the same code. Each state records the hash.** | Every file of weights that was ever released must ship, as data. |

The last needs no new mechanism, and nothing can name weights that no release has. A program with other weights refuses the state, and says so.

## Where the plan changed

| Planned | Built | Why |
|---|---|---|
| The verdict states how many relays were expected to report. | It does not. | Clients of 0.4.0 read the full verdict as well as the table, and refuse a byte more. The count would also be a worse gauge of adoption than the one that the table has: it includes dead regulars, and the rows that are not `offline` do not. |
| A block takes the median of the directory sizes that are stated, if f + 1 are. | The median of all, zeros included, as before | With f + 1 stated, f can be false, and so can their median. Of 2f + 1 lists the plain median is above 0 exactly when f + 1 state a size, and lies between two honest lists. |
| Terms of at least three epochs, so that no draw after a restart goes by older reports | A term in which nobody has reported keeps its committee. | A network that switches keeps its genesis, so a limit there would not have reached it. And `--term-epochs 2` goes on working. |
| A relay that leaves drops out of the former electorate, and its place stays. | Its key keeps its say for that epoch. | If two fifths of a small network left in one block, no quorum could ever form. |
| Only regulars are neighbours and keepers. | All are, but for the dormant and the replaced that have no place. | A network that has tripled would hang on its first third for weeks. |

## The switch from version 4

Version 4's draw is frozen, which leaves three hazards. Each is a pause that loses nothing.

| Hazard | It ends when |
|---|---|
| [Relays go back](bugs/going-back-late-seats-the-dead.md) to 0.4.0 in the last two epochs. | They upgrade again, or a restart follows if 60% still run version 5. |
| The switch needs signals from only 75% of the steady, of which a tenth may be dead and a fifth false. With silent colluders, 52% then pledge, where 60% must. | More nodes upgrade. |
| Over a quarter of the steady are dead and never signalled, so the switch never comes. | Maintainers unlist them. |

The first arises because a signal outlives its relay. Upgraded nodes control only their reports and their lists, so we tried one design with each. [late-signals.patch](version-5/late-signals.patch) has both.

- **Hold back.** Two fifths of the relays signal version 4 throughout the notice, but for the one epoch whose reports the draw goes by. So some signals must be fresh.
- **Unlist.** Members leave every relay out of their lists at one close, which costs nothing. At the close that the draw goes by, they leave out those with no report. With two misses those are not steady, so their old signals do not count.

The figures are the simulator's, on seeds 1 to 10 for the two stalls, and on seed 1 for the other tests of `NewRules`.

| | As built | Hold back | Unlist |
|---|---|---|---|
| Five of seven go back just as reports are due: switches that stall | 10 | 5 | 10 |
| Of 20, five are dead and five go back then: switches that stall | 10 | 10 | 0 |
| Other tests that fail, since a sound switch is put off | 0 | 0 | 3 |

Neither ships. Holding back leaves the notice 60% of the reports, and it is dropped under half. So colluders and 2% of stragglers could cancel it for ever.
Unlisting does nothing once f + 1 seats run 0.4.0, since they list everybody. It also uses up each relay's one allowed miss for twelve hours.
And neither touches the last epoch, in which version 4 has already decided.

## Later switches

From version 5 on, the new committee is drawn only from regulars that signalled at the close before, and the old term's last block must bear that out. It needs signals from three quarters of the places, and from a quorum of the new seats.
If it does not, that committee serves under the old rules. `LaterRules` plays two of the cases that stall the switch from version 4, and both only put it off.

Colluders who signal falsely can still pause a switch, if 18% of the relays go back after the draw. No bar closes that. The log is the same as when those 18% are colluders who withdraw and honest relays that are down, and a higher bar would give them a veto.
Three quarters less the colluders is 60%, so a restart ends such a pause.

## On real nodes

`tests/faults/two_releases_test.py` takes six nodes of 0.4.0 through the switch one by one, with one left behind and with that release's clients.
The outside check's scenario `switch` (seed 1) switched in epoch 32 of 64, among 52 faults, and broke none of its promises.

These runs had three cores of a busy machine, and a draft of the rule and its weights.

```sh
driftway-lab run --relays 3000 --nodes 10 --epochs 6 --epoch-seconds 60 --warm-up-seconds 15 --term-epochs 3 \
  --switch-at 3 --lose 0.25 --lose-at 3.5 --family spread --out FOLDER
```

Version 5 starts in epoch 3. Whole nodes are lost in epoch 4, which took 32% of the relays. All nodes served the same verdicts, within 1.7 s of each close. No false claim was accepted, on the nodes or in the arena, which has other beacons.

| % of the living honest verified | Epoch 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| On the nodes | 96.7 | 96.5 | 95.3 | 95.7 | 90.0 | 87.9 |
| In the arena | 95.5 | 95.3 | 94.2 | 94.6 | 92.4 | 83.6 |
| In the arena, if colluders do not report on the dead | 95.5 | 95.3 | 94.2 | 94.6 | 92.4 | 92.6 |

The last row is what the lab first computed, and the gap showed a fault of the rule. Colluders make up their times, also for the dead. After such a loss they are over a sixth of those who ask, so 800 of 956 dead relays were `contested` and not `offline`, and the living of some towns were refused with them.

A relay that files nothing is now `offline` unless half of its askers report an answer. The run was repeated with that mend, the same draft weights and epochs of 45 s. The two agree within 0.15 points, and again accept no false claim. Both miss 95% from the switch on.

| % of the living honest verified | Epoch 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| On the nodes | 95.4 | 95.2 | 94.1 | 94.8 | 92.5 | 92.8 |
| In the arena | 95.5 | 95.3 | 94.2 | 94.6 | 92.4 | 92.6 |

The first run with 32 seats and 8 nodes stalled, since 12 of the seats were among the lost.

`make demo` verified 94.5 and 94.9% and accepted none, so **it missed the promise**. The arena gave 94.3 and 94.8.
On seeds 8000 to 8099 of the demo's settings, version 5 keeps the promise on 38, with means of 93.9 / 0.0. Version 4 keeps it on 72, with 96.6 / 0.4.

## Cost

`close_path 30000 4` and `close_path 30000 5`, at -O3 on one core of a busy machine, in turn and three times each. Each cell is the best and the worst run, in ms of processor time.

| Step | Version 4 | Version 5 |
|---|---|---|
| Judge, with reading and writing the standing | 1,904 to 2,048 | 1,195 to 1,213 |
| Make the verdict and the state | 38 to 42 | 41 to 54 |
| Conclude: attendance, the electorate and the state's hash | 25 to 28 | 35 to 42 |
| Open the next epoch, with its schedule | 253 to 267 | 161 to 179 |
| Check a whole block, as `recompute` and a node that catches up do | 2,327 to 2,356 | 1,622 to 1,696 |
| The state, in MB | 9.6 | 9.8 |

The gain in checking a block is from batches of 128 reports alone. Gossip still checks each report by itself.

### The whole epoch, beside release 0.4.0

Each commit ran three times in turn, alone on 32 cores. c27987b6 has version 5, the pledges and the final weights.

```sh
build/driftway-lab run --relays 3000 --nodes 16 --uneven --epochs 1 --epoch-seconds 40 --warm-up-seconds 12 \
  --deadline-seconds 40 --family spread --seed 5 --least-verified 0 --most-accepted 1 [--two-reports] --out FOLDER
```

| | 17068b00 | c27987b6 |
|---|---|---|
| Calm: the median node's wait, s | 0.37, 0.37, 0.36 | 0.63, 0.38, 0.37 |
| The slowest node's | 0.52, 0.58, 0.50 | 0.77, 0.56, 0.47 |
| Two reports: the median node's wait | 0.63, 0.69, 0.58 | 0.63, 0.64, 0.63 |
| The slowest node's | 1.31, 1.17, 1.25 | 1.09, 1.35, 0.99 |
| Calm: the median node's CPU, s | 12.1, 13.1, 12.1 | 11.2, 12.2, 10.8 |
| Honest verified, % | 99.4 to 99.5 | 98.6 to 98.9 |

Neither accepted any of the 467 false claims. The ranges overlap, so this shows no gain in the wait. The host was short of CPU in the first run of c27987b6.
