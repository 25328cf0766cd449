# Version 5: timing admits, and a fitted network may only refuse

## The problem

Version 4 has 5,600 lines and 30 open bugs, and each of its last mends made new ones. On a new independent generator it verified 87% of the honest and accepted 11% of the false claims. More clauses would not help.
[verdict.md](../docs/verdict.md) states what replaces it. Figures here are honest verified / false claims accepted, in %, as the mean of each case's worst epoch. Models made and measured all of it.

## Results

These are of its first form, and [rule-5-refit.md](rule-5-refit.md) has what came after. Weights `4961ebd7`. Nothing was fitted or tuned on these seeds. The arena's rows are `driftway-lab arena --first-seed 5500000` with the RIPE Atlas anchors, and `--rules 5` or release 0.4.0.

| Cases | Version 4 | Version 5 | Aim |
|---|---|---|---|
| `usual`, 6 seeds | 95.2 / 1.5 | 96.1 / 0.3 | 96.5 / 1: missed |
| `running`, 6 seeds | 93.9 / 0.8 | 93.3 / 0.1 | 96.5 / 0.5: missed |
| `usual` with `world=wild`, 4 seeds | 90.5 / 0.7 | 93.0 / 0.3 | 95 / 1: missed |
| `hard` and `sly`, 2 seeds | 95.5 / 11.8 | 96.1 / 2.7 | 96 / 4: met |
| Of all those, the 30 cases of nine families that were never trained on | 96.1 / 7.9 | 95.6 / 1.8 | |
| `lab/holdout`, seed 55 | 79.0 / 4.3 | 81.2 / 4.5 | 85 / 2: missed |
| Judging 30,000 relays on one core of a busy machine, three runs in turn | 3.5 to 3.8 s, 80 MB | 1.8 to 2.1 s, 39 MB | No more than version 4: met. 0.7 s: missed |

One `blackout` case is an incomplete epoch under both rules, and takes 2.7 points off `running`. The memory is the heap's peak during `judge`.

Where version 5 is worse:

- It accepts a little more in the holdout. It verifies less in `running` and `thin` (93.2 against 94.8), and serves fewer countries: 90% against 93% in `usual`.
- A client's default choice returns 77% of the honest in data centres, against 84%. The cause was not looked for. Nobody is `proven`.
- Single cases are still bad. `anycast` on seed 3100001 accepts 96%, a `ringed-hub` 76%, and the holdout's `iceland-with-fronts` 39%.
- It fails 100 of the [318 scenarios](rule-5-scenarios.md) that were written for version 4, and so reopens attacks that version 4 closed. Most are movers, floods and faults in remote towns.
- Of seven outside scripts at 9,000 relays, six pass on a new seed. In the seventh, 300 founders claim each of eight towns. Seven towns hold, and Minneapolis with 13 honest relays falls, so 11.9% are accepted.
  Probably too few of the 13 meet each other to show a good line.
- [A tester](rule-5-attacked.md) still has ways in. With no machine near the claim, 8 of 15 liars pass on five very quick real routes, so the aim of 1% there is missed. Friends in a hamlet get 30% accepted, and Dallas is lost whole in a calm Tor-like world.

## The designs before this one

Four independent generators have 43 workloads, which the authors of version 5 did not see. A case *holds* if every epoch keeps 95 and 1.

| Design | First seed | Hold | Fresh seed | Why it lost |
|---|---|---|---|---|
| Version 4 | 91.7 / 4.9 | 9 | 90.1 / 5.3 | Half of its calm losses are well-connected relays. |
| A draft by hand | 93.5 / 15.6 | 8 | | Movers and escorts pass. |
| Version 4 with a ration of slow lines | 92.4 / 6.3 | 7 | | Posers hide in the ration. |
| A fitted scorecard | 93.6 / 6.7 | 14 | | Its safety does not carry over to new attacks. |
| A small network alone | 96.1 / 4.3 | 27 | | Liars with no machine near get 60 to 96% accepted, a few at a time. |
| That network behind a proof, refitted: the prototype | | | 94.0 / 4.1 | 300 founders took New York from 212 honest ones. It ran in floats, and had a table of all pairs of towns. |

## The proof: each option

These are on the arena's seeds from 100, with 4 to 7 of each family. Unless it says otherwise, the network believes everybody, so the figure is the most that any weights could verify.

**One witness's disc, not 16 directions.** The prototype let several witnesses each rule out some far places. An operator with several far hosts defeats that. One disc loses at most 0.35 points in calm worlds, which is the share with a good line and no quick witness.

**How many dissenters split a town.** The mean of `calm`, `spread`, `thin`, `mixed`, `denial`, `late-movers` and `siege`:

| Dissenters, of m witnesses | Verified |
|---|---|
| m / 5, or 2√m if that is less | 94.4 |
| m / 5 | 95.1 |
| m / 4 | 95.6 |
| m / 3, or 50 if that is less | 95.3 |
| m / 3 | 96.3 |

We took a third, and guessed that the network would refuse larger floods. That was wrong: it still let founders take 3 of 8 towns. It sees honest towns with a few liars as often as floods with a few honest.
What worked is version 4's idea, that a few suffice while dissent is rare elsewhere. With fitted weights, 2 + √m / 8 plus five times the usual rate costs 0.02 in `calm`, 0.24 in wild calm worlds and 0.9 in `denial`. We ship √m / 6.
The price is that four colluders can have a lone town of 150 refused, if they do so in few towns. Decoys can also raise the bar to a third again.

**What a tester broke, and the mends.** A model that wrote none of the rule attacked its first form.

| Attack | Accepted | Mend | Cost |
|---|---|---|---|
| One friend calls a far newcomer quick. | 40% | A third of the nearer witnesses must nearly agree. | 0.35 in calm worlds |
| The friends claim a spot 65 km off. | 96% | Wider circles must allow the line. | 0.2 in wild ones |
| Real routes beat the curve. | 39% | A first proof needs 800 km. | With the first row, 2.5 in wild worlds where half are newcomers |
| The same in two steps, through a friend's anchor | 20% | Anchors take a quarter more than the reach. | Not measured |
| A minority waits for its town's outage, or for a lucky sample. | By reading | Estrangement is remembered, and counted twice. | Not measured |
| A day of slander, or dead keys, end a town for good. | | No witness is ever dismissed. Trust returns. The network ignores keys that never answer. | Not measured |
| Homes move away, and pass for a slow evening. | 73 to 92% for five epochs, and 24% with the last weights | None. A proof lasts six epochs. | |

The stricter first proof costs founders nothing, so short runs hide most of its price. A network whose founders have all left would pay it in full.

## The network

The prototype multiplied two matrices for each pair and round. Here a pair is four codes, each a row of a table, and a round only adds rows, clamps and counts. So a pair takes 4 bytes and a few vector instructions.
The tables are fitted as sums of smooth shapes. The prototype's weights did not fit this shape, so we began from nothing.
At first the state had 16 bits. The fit outgrew them, and the integers' log odds were off by 0.65 on average. With 32 bits that is 0.012, and 0.015% of beliefs differ.

### How the shipped weights came about

Six runs of `python3 -m lab.train`, each from the last one's `fit.pt`, on 14 shared cores with the anchors' routes: 51 minutes in all. The proof and the generator changed between runs, so no one command repeats this.

| First seed | Largest lesson | Rates | Attacks | Seconds | Steps |
|---|---|---|---|---|---|
| 1,000,000,000 | 3,000 | 0.006, toward 0.003 | 0 | 144 of 480 | 519 |
| 1,100,000,000 | 3,000 | 0.006 to 0.003 | 0 | 600 | 3,759 |
| 1,200,000,000 | 9,000 | 0.003 to 0.0006 | 0.1 | 600 | 643 |
| 1,400,000,000 | 4,000 | 0.003, toward 0.0015 | 0.1 | 330 of 600 | 681 |
| 1,500,000,000 | 4,000 | 0.003, toward 0.0015 | 0.1 | 72 of 720 | 168 |
| 1,600,000,000 | 9,000 and 3,000 | 0.003 to 0.0001 | 0.1 | 1,320 | 3,052 |

The last was `--start FIT --first-seed 1600000000 --seconds 1320 --rates 0.003 0.0001 --gigabytes 36`. The price was 1.5 and the bar 0, and neither was tuned.
The trainer was simplified after that run began, and only tried briefly since. The last mends of the proof came after it too, the few dissenters among them, so the network was never fitted behind those.
Five of the ten families that were kept out resemble kinds in [the wide generator](rule-5-worlds.md), and two were among those played to see what the first proof cost.

### What failed

- PyTorch alone took 3 s a step on ten threads. One process a core, with the pairs in C++, does 90,000 to 150,000 relays a second.
- A path for graphics cards was written, but no card could be had in four tries. It never ran on one, and is gone. Commit 9b8e195f has it.
- The attack by gradients changes only delays, in one epoch, and chooses no hosts or claims. In the last run it got 1 to 5% accepted, where unattacked frames got about 1%.

## What is left

1. Refit for far longer behind the final proof, with both address families, which no lesson has.
2. Let a witness show a good line without meeting another of its party, so that a dozen honest relays hold a town.
3. Win back slow lines. They and the agreement take over 4 points in wild worlds, and no weights can give those back.
4. Nodes, explanations, studies and previews. `Hearing` has all that an explanation needs. A change of address, and unlisted witnesses, have no place in the standing yet.
