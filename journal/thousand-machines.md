# A restart on many machines

**On 500 machines with 30,000 relays, the log came through two power cuts, the loss of 39.8% and a restart, with one verdict an epoch and no saved report lost.** Every survivor had a new verdict 1.93 epochs after the one command, and no false claim was accepted.
**The run failed its checks on accuracy:** two of six verdicts verified under 95% of the honest, at 94.9 and 94.5%. **The spoiled wait was 12.8 to 12.9 s at 99%,** against a target of 8. The 1,000 machines that we asked for were refused.

## The question

With a machine of one core for each node, 30,000 relays under version 5, colluders and clients at their peak: does the network keep every promise when the leader and 5% lose power at a close, and when two fifths are then lost and the maintainer restarts it? How long is the wait for a verdict, and is each one accurate?

**Why one machine cannot answer it.** A thousand nodes need over 200 GB, and on 32 cores they would wait for each other's judging. A restart has run on at most 2,000 relays. At this size its command asks 1,000 machines at once, 18,000 endorsements must meet over thin lines, and every survivor is needed for the 60%.

**Why 1,000 machines.** That is the size for which the promises are stated, and the most that can be rented. Full size is 23,000.
Twenty machines go first, for what namespaces cannot show: that a real power cut can be aimed at a close, and that a machine's part goes on after one. The large run is made once, and should cost under 700 core-hours.

**What we got.** No cluster of over 500 was to be had, as twice before. So each machine has 60 relays, and **the question stays open for 1,000.** We held them for 30 minutes, which cost 238 core-hours.

## The method

A plan with `--restart-at` makes every node follow a signed directory at a URL, as [the manual](../docs/directory.md) says. The first machine that is not lost serves it.
At the planned time `bench/cluster/maintainer.py` gives [the one command](../docs/restart.md) there, and nothing is done at any other node or client.

| Choice | Why |
|---|---|
| The plan fixes the epochs' numbers, such as 4, 24, 25. | Following whatever the nodes do would also pass a log that restarted twice, or at another epoch. |
| Nodes start with the edition as their last good copy. | Otherwise 1,000 first downloads of 4.2 MB would meet at one site. They still ask it for the first line twelve times an epoch. |
| Colluders' seats stop stalling at the loss. | The lost are all honest, so the 60% need every colluder. [The promise](../docs/guarantees.md) covers a loss of only 29% of the honest if they are silent. They go on lying, and signing two reports. |
| One script both times a run and records its clients. | There were two, so no run had both a table of waits and a clients' record. |

## Rehearsals

Each ran once, with 7c9e23e0 or the tree just before it. The restart always took one command, and no promise but accuracy was broken. Networks of about 1,000 relays do not verify 95%.

| Where | Relays | Gone | Epoch | From the command to the last node's verdict | Verified, accepted |
|---|---|---|---|---|---|
| 24 namespaces on four cores | 1,200 | 39% | 40 s | 66 s | 89 to 90%, 0 |
| 20 machines, with four real power cuts, for 3 core-hours | 1,000 | 36% | 60 s | 104 s | 85 to 89%, 0 |
| 25 namespaces on four cores | 30,000 | 36% | 180 s | 159 s | 95.5%, and **43% and 18% accepted** |

[plants.py](thousand-machines/plants.py) spoils the first one's record in eight ways, and the history check caught each: a late verdict, a second command, another record, a forged proof, a saved report that turns `skipped` or is forgotten, a second verdict, and a client that does not follow.

### Starved witnesses let liars in

The third rehearsal was only to try the restart and the checker at full size, and its nodes were far short of CPU. They left about 53% of their entries "not asked", while the colluders filled in all of theirs.
**The epoch was complete, and accepted 2,010 of 4,664 false claims.** The same case without packets accepts none.

We first suspected the answers, which were 1.8 ms late at the median. [starved.patch](thousand-machines/starved.patch) judged that epoch again with parts of it mended, and showed that the missing entries are enough.

| The honest relays' entries | Accepted |
|---|---|
| As they were | 2,010 |
| With the world's times where they had asked | 1,669 |
| With the world's times where they had not | 0 |
| The world's times, with 15 or 23% not asked, at random | 0 |
| With 31, 39 and 47% | 23, 145 and 815 |
| With 55, 63 and 71% | 2,304, 3,634 and 4,107 |

All of those epochs were complete. The rule counted a relay as heard once a quarter of its entries were answers, so colluders who were under a third of the relays heard could have up to two fifths of the entries.
[The rule was then mended](rule-5-two-fits.md), before the large run. That epoch now accepts 4, and 71% not asked still accepts 265.

## The run

The programs were those of 67acfb65, with the shipped weights. That is before members kept early pledges on their disks, which has not run on separate machines. The run was made once, and [the whole output](thousand-machines/500-machines.txt) is kept.

```sh
make bundle && export LD_LIBRARY_PATH=out/bundle
out/bundle/driftway-lab plan --addresses addresses.txt --first-close CLOSE --out plan.json \
  --relays 30000 --family spread --seed 2 --epochs 7 --epoch-seconds 120 --term-epochs 24 --deadline-seconds 90 \
  --warm-up-seconds 35 --calibration-seconds 30 --worker-threads 1 --line-mbit 10 --time-sheets \
  --two-reports --stall --faults-from 3 --kill-at 1 --kill-share 0 --down-seconds 10 \
  --lose 0.3975 --lose-at 4.5 --restart-at 5.25

bench/cluster/machine.sh out/bundle plan.json I DATA RECORDS     # On machine I, and again after a power cut
bench/cluster/conclude.sh out/bundle plan.json ALL_RECORDS       # On one core, in three minutes
```

The seed is that of the last two runs. The machines had one core, but for the twelve with a recorder, which had two. Packets had 1,500 bytes.
Their traffic goes through tunnels on the same cores, and a few machines' tunnels were reported silent for a while. One judging took 1.4 s on the fastest, 2.25 on the median and 6.9 on the slowest.
Clients asked each mirror for 4.4 refresh files a second, which is its share of 20 million on 1,000 mirrors. After the loss the survivors took all of that, at 7.3 each.

| When | Fault |
|---|---|
| From epoch 3 | The colluders sign two reports, and their 35 seats are silent until the loss. |
| Closes 3 and 4 | The leader's process is killed at the close. It and 25 other machines then lose power, with their unsynced writes, and start again 10 s after the close. We aimed the cuts at the close, but they came 4.5 s and 1.8 s after it, both before the seal. |
| The middle of epoch 5 | 199 honest machines die for good. With the clients' 16 relays that is 11,947 of 30,000, and 95 seats. **One machine more would have been over 40%.** We also cut 190 of them off, so that they did not even reset connections, and destroyed those after epoch 25. |
| 30 s after close 5 | The maintainer's command |

### Verdicts and waits

Times are seconds from the close, on the nodes that stayed up. The *file* is the one that clients fetch. A node serves the verdict's own bytes, and receipts, only after its own judging.

| Epoch | Nodes with the one verdict | View | The file: half, 99% | Own judging: half, 99%, last | Verified, % | The same without packets | Accepted, of 4,664 |
|---|---|---|---|---|---|---|---|
| 1, no fault | All 500 | 0 | 6.6, 8.3 | 9.2, 14.9, 41 | **94.87** | 95.21 | 0 |
| 2, no fault | All 500 | 0 | 8.4, 9.8 | 11.9, 18.9, 62 | 95.19 | 95.52 | 0 |
| 3, spoiled | All 500 | 1 | 11.8, **12.9** | 15.1, 23.0, 48 | 95.10 | 95.65 | 0 |
| 4, spoiled | All 500 | 1 | 11.5, **12.8** | 15.8, 26.7, 68 | 95.73 | 94.97 | 0 |
| 25, after the restart | All 301 | 1 | 10.8, 12.2 | 14.1, 19.2, 21 | 95.52 | 94.59 | 0 |
| 26 | All 301 | 0 | 9.6, 10.5 | 12.9, 18.7, 23 | **94.50** | 94.49 | 0 |

The machines that lost power served the file within 26 s of the close. No node crashed, and each survivor recomputed epoch 26 from its own disk, across the gap. A node's peak memory was 226 MB at the median, and at most 306.

**The rule lies on the bound in this world, with or without machines.** With no packets and other beacons it gives 94.5 to 95.7%, and misses in three epochs of six. We did not trace the differences of up to a point between the two columns.

### The restart

| Seconds from the command | First node | Half | Last |
|---|---|---|---|
| It returns, having waited for the dead | | 10.7 | |
| The node has endorsed | 10.6 | 11.2 | 20.9 |
| It follows the record | 24.8 | 28.2 | 45.7 |
| It has sealed the empty epoch 24 | 53.0 | 53.2 | 63.1 |
| It serves the table of epoch 25 | 220.4 | 220.7 | 221.7 |
| It has judged that itself | | 224.1 | **231.5, of 240 allowed** |

The command found 60% able to endorse, and 201 of the new seats up, where 171 are needed. **The bound was met by 8.5 s.** Most of the time is epoch 25, which passed over a close that was only 37 s off.
A command at a worse moment would miss it with epochs this short, since the 53 s and the wait do not shrink with them. With hourly epochs those are small.
For the same reason 265 nodes warned that epoch 24 had stalled, and advised another restart. The stall's timer was 20 s here, and is ten minutes with hourly epochs.

### The clients' record

Twelve machines recorded, of which two lost power and five survived the loss. **Only Accurate was violated,** in those two epochs.
The check found one statement an epoch, a valid restart, 57 saved reports each in its block alone, and 17,428 answers in which no node had forgotten a sealed epoch. The stalled epoch's reports were answered `skipped`. At each surviving recorder `fetch` crossed the restart with its old state.

The mirrors served 1.8 million refresh files, in 10 to 45 ms at the median and about 0.5 s at 99% or less. In the 20 s from a spoiled close, 2% of the requests to living mirrors failed.
For about a minute of the stall nearly all got 503, since no node could tell which verdict was the latest. A real client then asks for the `held` one, which our load does not.

### Why the waits are longer than last time

[The last run](where-the-time-goes-again.md) had 3.0 s at 99% when calm, and 8.4 to 9.2 when spoiled. The two had other machines, and neither ran twice, so these are causes that the time sheets show and not a controlled comparison.

- **No epoch here was calm.** The recorders' clients send reports at the cutoff, and two for one relay. In epochs 1 and 2 every member judged about 12 s before the close, again 3 s before it, and a third time after it. So a handful of late reports costs a whole judging. The last run had no recorders, and **this one has no figure for a calm epoch.**
- **The second judging was in the way.** In the spoiled epochs two thirds of the members were still in it at the close. From the close to the decision took 4.4 to 4.7 s, against 3.6.
- **Judging costs more:** 2.25 s against 1.74 on the median machine. The rule now has two networks.
- **The seal needs nearly every member that is left.** The median member had judged at 8.5 to 8.9 s, and then waited 2.3 to 3 s for the slower ones.
- **After the loss members announce far more.** Each took in 0.5 to 0.8 MB of `Have` during the wait, against 0.1. The likely cause is that sets with two fifths missing no longer pack into runs. We did not check that.

`table.py` failed on this record, since it had no name for bare pledges. The kept table was made with that name added.
