# Where the time goes

The main job runs from an epoch's close until clients can fetch its verdict at every node.
At 30,000 relays on 500 machines, **90% of the nodes need 15 to 19 s in a spoiled epoch, against a limit of 3.2, and 3.0 to 4.7 s in a calm one, against 0.37.**
[A later run](where-the-time-goes-again.md) has the figures after the changes that this one led to. The members' cores are the bottleneck, and all others wait for them. Lines and disks hardly matter. [The last section](#what-to-do-in-order-of-worth) says what to do.

## The question

With a core and a line of 10 Mbit/s for each node, and 30,000 relays under version 5, when does each phase of that job end? Until then, are the machines computing, sending, on disk or waiting? And what changes when there are 90 nodes for each seat, as there would be with 23,000 nodes?

**Why one machine cannot answer it.** A thousand nodes need 250 GB, and on 32 cores they would mostly wait for each other's judging. The simulator has no kernel, disk or HTTP, and its cores are all alike.

**Why 1,000 machines.** Full size is 23,000, and 1,000 is the most that can be rented. A smaller run has either too few nodes without a seat, or too few seats to stand for a committee: at 90 nodes a seat, 1,000 give only 11.
Ten machines try the commands first. The large run is made once, and should cost under 520 core-hours.

**What we got.** The request for 1,000 was refused, since no cluster of over 500 was to be had. **So every figure here is of 500 machines with 60 relays each, and not of full size.**
Two further plans cut the seats to 16 and 6, which gives the nodes for each seat that 8,000 and 21,000 nodes would have. We held the machines for 36 minutes, which cost 301 core-hours, and the rehearsal 1.

## The method

The programs were those of 88ef14f9 with the time sheets of 5255cc40, built with `-O3`. That is version 5, before the restart's pledges. Each plan ran once, one after the other on the same machines.

```sh
make bundle && export LD_LIBRARY_PATH=out/bundle
all="--addresses addresses.txt --relays 30000 --family spread --epoch-seconds 120 --warm-up-seconds 35 --deadline-seconds 90
  --term-epochs 24 --line-mbit 10 --worker-threads 1 --time-sheets --least-verified 0.5 --most-accepted 0.5
  --two-reports --stall --kill-at 1 --kill-share 0.05 --down-seconds 10 --lose 0.03 --first-close CLOSE --out PLAN"
out/bundle/driftway-lab plan $all --seed 2 --epochs 5 --faults-from 3 --lose-at 2.5
out/bundle/driftway-lab plan $all --seed 2 --epochs 3 --faults-from 2 --lose-at 1.5 --seats 16
out/bundle/driftway-lab plan $all --seed 3 --epochs 3 --faults-from 2 --lose-at 1.5 --seats 6

bench/cluster/timed_machine.sh out/bundle PLAN I DATA RECORDS     # On machine I. It leaves about 65 KB.
bench/cluster/timed_conclude.sh out/bundle PLAN ALL_RECORDS       # On one machine, in a minute
```

The whole output is kept for [256](where-the-time-goes/256-seats.txt), [16](where-the-time-goes/16-seats.txt) and [6](where-the-time-goes/6-seats.txt) seats.
We chose the seeds beforehand, so that colluders held about 15% of the seats: 35, 3 and 1. The low bounds of accuracy only keep a miss from making every node save its epoch in mid-run.
The later plans had `--calibration-seconds 0`, and copies of the first one's `real-paths.json`.

- **Spoiled** means that the colluders sign two reports and their seats are silent, 3% of the machines are dead, and the leader and 5% of the nodes are killed at the close, for 10 s.
- **A node has finished** when its public port has given a client the new hourly file. That is the step `fetched`. Earlier entries stop at `served`, which is the verdict's own bytes.
- **Clients** asked each mirror for 4.4 refresh files a second, from 20 s after close 1. That is the load of 20 million clients on 1,000 mirrors. The lab adds no delay to their requests, and a young log's files are small.
- **The uses of the time** are read from the kernel's clocks and the lab's lines every 50 ms. Each node counts until it has finished, or until 90% have. Killed nodes are left out of the uses, but not of the times.

| Use | The core was |
|---|---|
| computing | Running the node |
| system | Running the kernel or another program. In a sample from the later plans, a fifth of those programs' time was our clients'. The rest was the rented machine's own, such as its tunnel. |
| stolen | Taken away by the host |
| lab | Running the lab's wire, supervisor and time sheet |
| disk, line | Idle while a commit was under way, or else while the line was busy in either direction |
| waiting | Idle otherwise. The row says for what. |

**These machines are not volunteers'.** The tunnel, the host and the lab take a third of the wait, and more of a member's. Packets had up to 60,000 bytes, and the line is the lab's, not a queue that TCP must cope with.
Each machine had 4 GB, of which a node used at most 278 MB. The AMD EPYC cores differed fivefold: one judging took 1.2 s of the fastest, 2.3 of the median, 3.2 at 90% and 5.8 of the slowest.
In an epoch of two minutes the probes begin 3 s after it opens, and not 30, which probably lengthens the tail.

### The limit

| Part | How we counted it | s |
|---|---|---|
| Seven one-way trips: lists, the proposal, two votes, openings, endorsements and the seal | Two thirds of the world's machines answer the median one within 106 ms | 0.37 |
| **Calm** | The verdict can be judged before the close | **0.37** |
| Replacing the leader | One round trip | 0.11 |
| Fetching the other reports | A node holds the wrong one for half of the colluders: 354 KB at 10 Mbit/s | 0.28 |
| Checking them | 2,250 signatures, at the median machine's 78 µs | 0.18 |
| One judging | The median machine's processor time | 2.27 |
| **Spoiled** | | **3.20** |

It is the limit of this protocol and this rule, on the median machine with its whole core. A faster rule lowers it. A well-placed leader could beat the trips a little, as one did in a rehearsal with six nodes.

## The table

Times are seconds from the close. The *tail* runs from 90% to the last. The three columns from *slower machine* on count the machines of the last tenth by their cause.
That is a fault if the node was killed. Otherwise it is the part of its wait that is furthest above the median, with its work counted at the median machine's speed.

| Seats, epoch | Limit | Half | 90% | Last | Tail | 90% over the limit | Slower machine | Fault | More work, or waiting | Computing, % | System, stolen, lab | Line | Disk | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 256, 1: calm, no clients | 0.37 | 2.8 | 3.0 | 6.0 | 3.0 | 8.2 | 39 | 0 | 9, 2 | 29 | 33 | 3 | 0 | 34 |
| 256, 2: calm | 0.37 | 3.3 | 4.7 | 17.3 | 12.6 | 12.8 | 40 | 0 | 10, 0 | 34 | 36 | 2 | 0 | 28 |
| 256, 3: spoiled | 3.2 | 12.0 | 15.5 | 83.5 | 68.0 | 4.8 | 23 | 24 | 2, 0 | 36 | 33 | 3 | 0 | 28 |
| 256, 4: spoiled, judged twice | 3.2 | 16.1 | 19.3 | 49.7 | 30.4 | 6.0 | 24 | 25 | 0, 0 | 42 | 30 | 2 | 0 | 25 |
| 256, 5: spoiled | 3.2 | 12.4 | 15.8 | 48.0 | 32.2 | 4.9 | 24 | 25 | 0, 0 | 37 | 35 | 3 | 0 | 25 |
| 16, 1: calm, no clients | 0.37 | 1.4 | 2.1 | 21.7 | 19.6 | 5.6 | 26 | 0 | 13, 11 | 37 | 28 | 1 | 1 | 34 |
| 16, 2: spoiled | 3.1 | 10.7 | 13.7 | 39.1 | 25.4 | 4.4 | 24 | 25 | 0, 0 | 31 | 26 | 3 | 0 | 40 |
| 16, 3: spoiled, no quorum | 3.0 | 24.0 | 26.5 | 49.4 | 22.9 | 8.8 | 42 | 4 | 3, 0 | 15 | 23 | 2 | 0 | 60 |
| 6, 1: calm, no clients | 0.33 | 1.6 | 2.2 | 4.2 | 2.0 | 6.7 | 25 | 0 | 3, 22 | 34 | 23 | 0 | 1 | 42 |
| 6, 2: spoiled | 3.1 | 12.9 | 18.5 | 46.0 | 27.5 | 5.9 | 23 | 26 | 0, 0 | 29 | 25 | 3 | 0 | 43 |
| 6, 3: spoiled | 3.1 | 12.9 | 18.8 | 29.7 | 10.9 | 6.0 | 24 | 25 | 0, 0 | 29 | 28 | 3 | 0 | 41 |

**No epoch came within twice its limit.** In the three spoiled epochs with 256 seats, 99% of the nodes that stayed up had `served` by 17.2, 23.4 and 20.2 s, and half by 11.5, 15.6 and 11.5.
[Version 3](separate-machines.md#version-3-on-500-machines) took 16 to 17 and 11 to 13 s, on other machines and with no such clients. So we can show no gain since then.

With 16 seats, epoch 3 killed three members while three were silent. That left no quorum until they returned, and listed at 16 s. It is a risk of small committees, and says nothing about 256 seats.

### Each phase of a spoiled epoch

This is epoch 3 with 256 seats. A row is the phase that ends with that [step](../src/protocol/common/step_times.h). *Last up* leaves out the killed, and the uses are in % of the phase's mean length.

| Until | Half | 90% | Last up | Last | Mean, s | computing | system | stolen | lab | line | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **Members, 191** | 11.98 | 18.67 | 83.50 | 83.50 | 12.51 | 40 | 23 | 13 | 6 | 3 | 0 | 14 |
| lists | 0.40 | 0.59 | 5.08 | 5.08 | 0.47 | 32 | 37 | 22 | 6 | 1 | 0 | 2 |
| proposal | 1.04 | 1.16 | 6.07 | 6.07 | 0.63 | 28 | 28 | 16 | 6 | 5 | 0 | 17 |
| block | 3.29 | 3.65 | 54.41 | 54.41 | 2.28 | 20 | 27 | 14 | 6 | 13 | 0 | 20 |
| notarized | 4.14 | 4.43 | 26.09 | 26.09 | 0.89 | 49 | 28 | 17 | 5 | 0 | 0 | 0 |
| decided | 4.48 | 4.96 | 54.41 | 54.41 | 0.36 | 34 | 37 | 24 | 6 | 0 | 0 | 0 |
| judged | 8.90 | 14.64 | 77.24 | 77.24 | 4.71 | 59 | 22 | 13 | 5 | 0 | 0 | 0 |
| beacon | 4.95 | 5.66 | 57.07 | 57.07 | 0.00 | 57 | 20 | 16 | 7 | 0 | 0 | 0 |
| sealed | 10.94 | 14.64 | 77.24 | 77.24 | 2.02 | 9 | 15 | 8 | 4 | 2 | 0 | 61 |
| served | 11.41 | 15.60 | 80.57 | 80.57 | 0.48 | 53 | 24 | 14 | 6 | 0 | 1 | 1 |
| fetched | 11.98 | 18.67 | 83.50 | 83.50 | 0.68 | 67 | 14 | 9 | 10 | 0 | 0 | 1 |
| **Others, 294** | 12.00 | 14.13 | 30.36 | 35.22 | 12.27 | 33 | 14 | 8 | 4 | 3 | 0 | 38 |
| block | 4.94 | 5.61 | 8.18 | 20.97 | 4.98 | 10 | 15 | 9 | 4 | 7 | 0 | 55 |
| decided | 4.94 | 5.61 | 8.18 | 20.97 | 0.02 | 49 | 17 | 4 | 5 | 17 | 0 | 8 |
| judged | 8.70 | 11.78 | 23.43 | 32.09 | 3.88 | 69 | 19 | 9 | 4 | 0 | 0 | 0 |
| sealed | 11.23 | 11.78 | 23.43 | 32.09 | 2.44 | 5 | 8 | 5 | 3 | 1 | 0 | 77 |
| served | 11.61 | 12.46 | 26.74 | 33.56 | 0.40 | 70 | 14 | 7 | 5 | 0 | 2 | 1 |
| fetched | 12.00 | 14.13 | 30.36 | 35.22 | 0.55 | 70 | 11 | 7 | 11 | 0 | 0 | 1 |
| **All, 485** | 12.00 | 15.45 | 83.50 | 83.50 | 12.37 | 36 | 18 | 10 | 5 | 3 | 0 | 28 |

Members compute from their first list until they have judged, except while they fetch the block. The others wait for them twice: for the block, and then for the seal.
A member's node used 2.6 s for judging, 1.0 in the protocol, 0.5 for HTTP, 0.4 in other jobs, 0.2 each for links and the store, and 0.1 for the history. Its line sent for 1.6 s, and its disk was busy for 0.4.

### Each phase of a calm epoch

This is epoch 2 with 256 seats. No node judged after the close, so `judged` only turns the earlier judging into a verdict.

| Until | Half | 90% | Last up | Last | Mean, s | computing | system | stolen | lab | line | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| **Members, 195** | 3.23 | 5.18 | 15.95 | 15.95 | 3.48 | 40 | 28 | 16 | 7 | 2 | 0 | 8 |
| lists | 0.28 | 0.38 | 1.85 | 1.85 | 0.31 | 22 | 43 | 20 | 7 | 4 | 0 | 4 |
| proposal | 0.57 | 0.71 | 2.04 | 2.04 | 0.29 | 14 | 17 | 10 | 5 | 4 | 0 | 50 |
| block | 0.57 | 0.71 | 2.04 | 2.04 | 0.00 |  |  |  |  |  |  |  |
| notarized | 0.93 | 1.08 | 2.28 | 2.28 | 0.36 | 42 | 33 | 17 | 6 | 0 | 0 | 2 |
| decided | 1.34 | 1.68 | 2.69 | 2.69 | 0.41 | 29 | 39 | 26 | 6 | 1 | 0 | 0 |
| judged | 1.68 | 2.40 | 3.91 | 3.91 | 0.38 | 37 | 34 | 23 | 6 | 0 | 0 | 0 |
| beacon | 1.80 | 2.48 | 3.57 | 3.57 | 0.17 | 33 | 34 | 20 | 6 | 3 | 0 | 4 |
| sealed | 2.22 | 2.52 | 3.91 | 3.91 | 0.38 | 26 | 27 | 14 | 6 | 6 | 0 | 21 |
| served | 2.73 | 3.26 | 6.42 | 6.42 | 0.54 | 52 | 24 | 14 | 6 | 0 | 2 | 1 |
| fetched | 3.23 | 5.18 | 15.95 | 15.95 | 0.65 | 66 | 13 | 9 | 11 | 0 | 0 | 1 |
| **Others, 305** | 3.26 | 4.63 | 17.30 | 17.30 | 3.46 | 30 | 13 | 8 | 5 | 2 | 0 | 42 |
| block | 0.85 | 1.92 | 2.60 | 2.60 | 1.02 | 5 | 11 | 8 | 4 | 3 | 0 | 69 |
| decided | 1.34 | 1.92 | 2.60 | 2.60 | 0.41 | 12 | 10 | 8 | 3 | 5 | 0 | 61 |
| judged | 1.60 | 2.23 | 3.16 | 3.16 | 0.27 | 63 | 20 | 11 | 4 | 1 | 0 | 2 |
| sealed | 2.48 | 2.60 | 3.16 | 3.16 | 0.80 | 11 | 15 | 8 | 4 | 4 | 0 | 58 |
| served | 2.87 | 3.09 | 5.55 | 5.55 | 0.42 | 73 | 12 | 6 | 5 | 0 | 2 | 2 |
| fetched | 3.26 | 4.63 | 17.30 | 17.30 | 0.54 | 67 | 12 | 8 | 12 | 0 | 0 | 1 |
| **All, 500** | 3.25 | 4.74 | 17.30 | 17.30 | 3.47 | 34 | 19 | 11 | 6 | 2 | 0 | 28 |

### Why the last were last

- **A few machines were far slower.** Of the nodes that stayed up, one of the same three was last in every epoch. Their cores were hardly ever idle. In the wait of 83 s the node had 21 s, the host took 22, and the system 36. With 256 seats, members were 39% of the nodes, and over 60% of those that were late for this reason when spoiled.
- **Killed nodes took 22 to 26 s at the median,** of which they were down for 10. One that comes back after the decision has few reports left, and fetches 5 to 6 MB of the block before it judges.

### Clients' requests

These are of the plan with 256 seats, and leave out requests to mirrors that were down. The times include the client's own machine, which was as busy as the mirror's.

| When | Served | Mean KB | Typical, ms | Slowest 1%, ms | Refused or unanswered |
|---|---|---|---|---|---|
| In the 20 s from a calm close | 42,460 | 18 | 31 | 1,100 | 2.3% |
| From each spoiled one | 38,050 to 38,629 | 21 to 22 | 38 to 40 | 960 to 1,760 | 3.8 to 5.0% |
| Otherwise | 835,229 | 17 | 27 | 420 | 0.4% |

### The verdicts were right

In all eleven epochs every living node served the same verdict, and every living relay's report was saved. No node crashed, and in each plan all 485 survivors recomputed the last verdict from their own disks.
**The verdicts verified 95.9 to 96.4% of the honest relays, and accepted none of about 4,700 false claims.** We did not record the clients' history, since its recorders would have been the slowest machines.

The probes were not starved. With 256 seats the same worlds verify 96.2 to 96.7% with no packets. Minima exceeded the injected delay by 0.5 to 0.7 ms at the median, and by 7 to 20 at 99%, and no node warned of haste.
The rehearsal showed what starving looks like. With 120 relays on a core and epochs of 40 s, six times the rate, the excess was 4.8 ms at the median and only 79% were verified. So check that figure before trusting a run's accuracy.

## What to do, in order of worth

Nothing below had been built, so each gain is an estimate from these records. [Items 2, 3 and 5](serving-on-the-seal.md) have been since.

| | Change | The measurement | Likely gain |
|---|---|---|---|
| 1 | **Judge less after the close.** Make the rule faster, or redo only what the other reports change. | The block reaches members at 3.3 s, and the seal comes at 10.9. A judging of 2.3 s lasts 5.0 on a member, whose core also carries the votes. A quorum is 171 of about 205 live seats, so the seal waits for slow members, 2 s beyond the median one. | About 3 s for each second of judging, up to 6 s |
| 2 | **Begin no forecast at the close,** or let the real judging interrupt it (`speculation.cc`). | In epoch 4, about 60 reports came 4 s after the rest, which is one machine's share. So 458 of 459 nodes judged at the close, and then again. A colluder can cause that in every hour. | 4 s in such an epoch, for a few lines |
| 3 | **Serve on the seal,** and judge afterwards. | In epoch 3 with 256 seats, 99% of the others had been sent the seal by 11.5 s, and with 6 by 11.6. But 90% of all finished only at 15.5 and 18.5 s. | 3 to 7 s at 90%, and most of the tail: slow and killed nodes would need neither block nor judging |
| 4 | **Members feed each other first,** and ask for pieces in fewer rounds. | From the proposal to the block takes 2.2 s, against a limit of 0.5. With 6 seats it takes 4.2: a member sends 3 MB and the leader 6, and the block became final only in a later view, 1.4 s after it was notarized. Others then have it at 8.4 s, and not 4.9. | 1.5 s now, and 3 to 5 s at full size |
| 5 | **Make the hourly file before the seal comes,** and put off the history and the next schedule. | From `sealed` to `fetched` takes 0.9 to 1.3 s at the median and 2.1 to 3.1 at 90%. The node computes for 0.8 s of it: HTTP 0.25, the store 0.2 and the history 0.1. | Up to 1 s in every epoch, and 2 at 90% |
| 6 | **Send fewer, larger messages among members.** | A calm epoch is sealed at 2.0 s with 256 seats, and 0.7 with 16. A member exchanges only 240 KB of votes, lists and announcements each way, but with 194 peers, and the system and the host take 44% of its time. | Up to 1.3 s here, and less without a tunnel |

The disk is not worth any work, since it kept a core idle for at most 1% of the wait. Nor are batches of signatures for this job: all that a member does with the pieces takes 0.12 s.

Items 1 to 5 together should give about 6 s at 90% when spoiled, which is twice today's limit. A calm epoch will stay far above its limit until item 6.

**What is still unknown.** Few seats understate the members' own exchange, and 500 nodes the number of hops. At full size the cost of 256 seats (item 6) and that of many subscribers (item 4) come together, and no run here had both.
