# Judge again, sooner

## The problem

One late report costs every member a whole judging, which was 2.26 s of one core at 30,000 relays on real machines. The aim was 1.2 s, and the goal 0.7: 0.53 and 0.31 of release 0.5.0's time.

## The method

One thread judged the second epoch of 30,000 relays with 15% false claims, on a busy Xeon with AVX-512. That is 2.4 million *pairs*, counting each from both ends.
Times by function are from `perf`, and vary by a tenth. Every step kept the statement's hash. `close_path 30000` times the same steps in a calm world.

These are three runs in turn with release 0.5.0, in ms, each the least of three judgings. *Again* is what a late report costs. For AVX2, both programs were told that the processor has no more.

| | With AVX-512 | Ratio | With AVX2 | Ratio |
|---|---|---:|---|---:|
| Release 0.5.0, version 5 | 1,206, 1,217, 1,232 | 1 | 1,337, 1,353, 1,342 | 1 |
| Version 5, again | 1,076, 1,050, 1,045 | 0.87 | | |
| Version 6 with two networks, for the first time | 849, 847, 860 | 0.70 | | |
| Again | 743, 743, 746 | 0.61 | 938, 957, 945 | 0.70 |
| Version 6 with one network, for the first time | 679, 719, 709 | 0.59 | | |
| Again | 573, 573, 574 | **0.48** | 707, 690, 703 | 0.53 |

So only one network meets the aim, and only when it judges again. Nothing meets the goal. On 240 real machines two networks took 1.04 s, where the release took 1.51.

## What late reports leave unchanged

These are shares of the relays, in percent, when the forecast lacked some reports.

| Late reports | Its times | Its facts | The network's opinion | Its 32 quickest sightings |
|---|---:|---:|---:|---:|
| One, in three draws | 99.7 to 99.8 | 99.6 to 99.8 | 6 to 7 | 99.8 to 99.9 |
| 2% | 21 | 15 | 0.0 | 53 |
| 15% | 0.0 | 0.0 | 0.0 | 0.8 |

Five rounds among 80 partners reach everybody, so not even one report leaves the network's work. Only the estimates could be kept: about 110 ms after one report, 55 after 2%, and nothing when colluders choose.
We did not build that. It needs 250 bytes a relay, which the node does not have to spare, and it would be the only result that a forecast hands on.

So a node keeps only what depends on no report: the decoded standings, and a `Docket` of each pair's distance, direction and past. `Assessment::judge_again` holds both, from the first forecast until the block is final.
A first judging goes through the same function, so a result cannot depend on whether there was a forecast. `Version6.JudgesAgainAsIfForTheFirstTime` tries that on random differences.

## What each change gains

Rows about the network are for two networks. The two about the docket overlap by about 40 ms.

| Change | Before, ms | After | Why it was slow |
|---|---:|---:|---|
| The layers spread each input with one instruction | 1,043 | 78 | Since the kernel had moved to `src/fitted`, g++ filled each vector a lane at a time. No release had this, and no test can see it. Release 0.5.0 took about 110, and the rest of the gain is VNNI's. |
| The pairs are heard as one stream, from aligned tables, with the sums in registers | 428 | 235 | Each relay's pairs were a miss in memory, and each row of a table lay on three lines of the cache. |
| The docket is kept | 110 | 0 | It was made for each judging. |
| The docket has the pasts and the directions, and each belt lies in one piece | 120 | 25 | Each of three votes found every direction again, and two passes mirrored the pasts. |
| A tally takes a relay's votes at once, in 16 bits | 52 | 17 | It widened and stored 96 sums for each vote. |
| Counting replaces the small sorts: quantiles, sightings and discs | 88 | 50 | No processor predicts a sort's branches. |
| Outskirts have an index, and the search of places no branch | 63 | 40 | Each search read a whole band of latitude. |
| The proof reads four bytes of each witness, without branches or calls | 100 | 55 | Whether a partner is heard is a coin's toss. |
| The credits are stored by vector code, and the polls read a table of logarithms | 69 | 36 | A byte may alias anything, so the loop was scalar. |
| Pair codes are made in columns | 46 | 33 | It looked up five tables for each pair. With AVX2 alone it now takes 50, so this is a gain only with AVX-512. |

## Stopping, and the core

A judging that a proposal has overtaken now ends within 256 relays of the loop that it is in (`StoppedBy`). That matters in short epochs, on slow machines and after a leader's two proposals. In hourly epochs the last forecast ends long before the close.

[Letting the judging run only when nothing else can](judging-again/judging-last.patch) gained nothing. In `close_bench --nodes 400 --late-reports 600 --judging-seconds 0.7`, 99% served after 2.24 s either way, in one run each.
A statement needs both the votes and the judging, and the core is busy with one of them throughout. A lower priority would also starve the judging on a machine that has other work.

## What failed

- **Hearing the pairs where they lie,** with each relay's fetched two relays ahead, took 386 ms against the stream's 230. It would have saved the stream's 14 MB.
- **Fetching speeches only to the second cache** took 260 to 300 ms, and large pages did not help. With every speech in the cache the time is still 185.
- [**Remembering the land around each estimate.**](judging-again/vicinities.patch) 30,000 relays have only 834 estimates. But taking relays town by town scattered all other reads, and the whole was 80 ms slower.
- **A mirror of each entry in the docket** gathered the partners' reports in 20 ms, where scattering them takes 17. Fetching ahead made it 27.
- [**Steps in 16 bits**](judging-again/narrow-steps.patch) made the pair codes a quarter slower.
- **Flattening under ASan** took one unit four minutes to compile, so sanitizers now get the plain functions.

We did not try a forecast in the last seconds, which can now be stopped. It would help only an epoch with no later report, and cost every other one a judging.

## What it costs

A node's peak at 30,000 relays rose from 177 MB to 208 (`volunteer.py`, one run each, with two other nodes). That is all of the 5.6 KB a relay that a node counts on. A first draft took 218 to 234.
The docket stays in memory for the last two minutes of an epoch, at 1.3 KB a relay, and an explanation holds 0.6 KB a relay more than it did.

## What stands in the way

These are for one network, judging again, at about 2.6 GHz. Only the network's counting slows much with size: at 3,000 relays most other parts cost as much for each relay. So they lack instructions a cycle, and not memory.

| Part | ms | Its floor |
|---|---:|---|
| Counting over the pairs, in five rounds | 110 | 20 vector operations at two a cycle, 12 million times: 46 ms. It also reads 2.3 GB of speeches. |
| The layers | 40 | 5.8 billion products at 64 a cycle: 35 ms. With AVX2 it is 24 a cycle, and 98 ms. |
| The rest of the network, and its inputs | 80 | About 30. |
| Sightings, estimates and countries | 150 | About 50, for 32 discs and 69 patches a relay. |
| Some twenty passes over the pairs: proof, dissent, losses and bearings | 160 | They visit 25 million pairs, at 17 cycles each. Five cycles would be 50 ms, but only as vector code, in which nobody could read the rule. |
| Standings, and fresh pages | 35 | About 15. |
| After the judging: reports 7, verdict and state 36, participation and the state's hash 35 | 80 | About 30, half of it to hash 13 MB. The statement names the verdict, the table and the state, so none of this can wait. |

The floors come to about 225 ms for the judging. The goal of 375 needs the passes in vector code, or a rule with fewer of them.
