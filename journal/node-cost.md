# What a node costs

The baseline's nodes hosted 300 relays each, and used 18 s and 93 MB of traffic an epoch. That said nothing about a
volunteer with one relay, so the lab got `--lone-seats` and `--lone-relays`. The results are in
[first-release.md](first-release.md). We expected to find a gap to close, and found little.

## The profile

`perf record` on two one-relay nodes, through most of a 120 s epoch at 9,000 relays (`--nodes 100 --lone-seats 60
--lone-relays 10`), on a busy machine. Those nodes used 3.7 and 2.1 s at the median.

| Where | With a seat | Without | What it is |
|---|---|---|---|
| The program | 0.96 s | 0.64 s | Mostly the verdict and the schedule |
| libsodium | 0.69 s | 0.61 s | 9,000 signatures, and hashes |
| libdecaf | 0.48 s | 0.15 s | The beacon. The profile began after some dealings had been checked. |
| The kernel | 0.78 s | 0.36 s | Mostly waking threads |
| The rest | 0.33 s | 0.19 s | Allocation and copying |

Nothing stands out. A short epoch hides the idle time, so we read the threads' clocks over 200 quiet seconds of a
half-hour epoch, in which each seat had 263 links.

| Seconds of CPU an idle hour | With a seat | Without |
|---|---|---|
| The protocol's thread | 2.9 | 0.7 |
| The links | 1.9 | 0.1 |
| The probes | 0.6 | 0.6 |
| The lab's own: injecting delay, and answering its polls | 2.6 | 1.4 |

We told the threads apart by their order of creation. A seat's heartbeats are 1.4 MB an hour, without TCP's headers.

## What we changed

Every step looked through all links for a peer that is ahead, so a member's idle work grew with the square of the
committee. That walk was about half of the simulator's time at 300 nodes. `Peers` now remembers the furthest claim, and
skips the walk. The figures above are from before that. With 100 nodes, the alternating runs against the baseline show no gain.

## What we suspected, and left

| Suspect | Finding |
|---|---|
| The members' links stay up all hour, for a few seconds of use | It is the largest cost of a seat, about 4 s an hour. Dialling just before the close would avoid it, and put 32,000 handshakes where a failure delays the verdict. |
| Summing the dealings follows the decision | It runs beside the verdict, on the second worker, and is the shorter of the two. |
| A member writes the reports, the block, and the block again | It was about 8 MB an hour. The journal's block now leaves out the parts that the journal already has. |
| Several rosters are held at once | The peak is under 70 MB with the lab's world in the same process, and 17 MB of that is mapped files. |
| A node that restarted after the close took up to 15 s to serve | In the three slow cases that we read, it had the block within 1.2 s. The rest passed between decision and seal, all in the same seconds of an overloaded machine. On a quiet one, shared by 100 nodes, the slowest took 4 to 7 s from its restart. |
| HTTP has no limit on its sending rate | It has one now: see below. |

## A second round

[forecast.md](forecast.md) has the wait.

**Idle waking.** The directory's poll and the view's refresh each woke an idle node apart from its tick, and now share it. We expected
0.4 s an hour, and two hourly runs side by side gave 5.0 and 4.8 s. The lab's two polls a second are part of
that figure: see [below](#without-the-lab).

**Probes.** The median excess was 0.24 ms only because the epochs were short: at the hourly pace both commits give 0.16 ms. The least
of 12 jitters is 0.08 ms of that. Asking 16 times would take off 0.02 ms for a third more packets, so we left it.

**Downloads.** Behind a real 10 Mbit/s queue, 60 clients made a node's probes 99 ms too slow. A kernel pacing rate
is for one socket, and booking a whole response in advance lets a client that never reads hold the line. So responses book 4 KiB at a time.
The first result was 0.59 ms, against 0.49 ms with no clients. Two repeats gave 99 ms again, because the lab had begun to set the limit
from its own imaginary line, to 50 Mbit/s. Three more ran 60 nodes on two cores, where even the controls had 6 to 27 ms.

**The whole log.** One block of 2,869,552 bytes, with zstd 1:

| Layout | Bytes |
|---|---|
| As it is encoded | 2,556,946 |
| High bytes of the round trips apart | 2,482,600 |
| Chosen: the reports' fixed fields apart too | 2,409,803 |

The rest is signatures, dealings and noise. The two directions of a pair are nearly equal, but using that needs the schedule, which an
old block is kept without.

**Shares of the log.** Hundreds of whole copies and 3 GB a node cannot both hold on 1,000 machines: 200 copies of 22 GB are 4.5 GB each. We
kept the 3 GB, which leaves 85 honest copies. An erasure code would meet both, and needs new messages and a repair. Our first design
also dropped nothing in a small network, which stopped every node after ten months. Such a network now drops nothing for 3,000 epochs.
Our first version of that lost blocks, as [the review](review.md) found.

**Catching up.** At `bad3ac4` a new node needed 9 to 12 s for a year's log, and 17 to 19 s at 10 Mbit/s. A node 47 epochs
behind took 160 to 177 s at 10 Mbit/s to replay them, and takes 5 s to skip. It then lacks those verdicts, so it
still replays up to 24 MB. A new node waited 2 s before it noticed that it was behind. Starting from `checkpoint`, and not from genesis,
would make its time independent of the log, but the older committees would then have to be fetched backwards.

**Clocks.** Peers could tell each other the time, but four of eight neighbours collude for one node in 50. Other relays' reports are a
signal that 15% cannot fake, so a node with meagre results from a short window measures again until a third of the roster has reported.

## Without the lab

The 4.8 s that missed the goal were those of the lab's node, which is polled twice a second and delays its own packets.
`bench/node/volunteer.sh` runs the product instead. At `39bc6e9`, which also has a [faster verdict](verdict-speed.md), four nodes without a
seat used 3.6 to 4.0 s in a real hour. In an epoch of 400 s they used 2.7 to 2.8 s, under `perf record`, on four busy cores.

| Mean of the four | Seconds | What we could do |
|---|---|---|
| libsodium | 0.80 | It is 9,000 signatures. Checking them in batches needs another library, whose idea of a valid signature must be the same. Not checking would let forged reports spread. |
| The program, off the protocol's thread | 0.59 | It is the verdict and the schedule, whose profile is flat. |
| The kernel | 0.68 | Mostly waking threads, for probes and messages. |
| The program on the protocol's thread, and libc | 0.39 | No function has over 0.05 s. |
| libdecaf | 0.15 | The beacon. |

The other 53 minutes add 1.1 s, mostly for one tick a second. That tick is how a node notices a step of its clock, so we
left it, and changed nothing in the node.

## Against the release

`bench/node/volunteer.sh`, once for each commit, on a busy machine. The first and last ran side by side with epochs of 240 s, and the middle two with 130 s.

| Commit | CPU without a seat | With one | Peak memory | Received on links |
|---|---|---|---|---|
| 5063d5a, the release | 2.0 to 2.1 s | 3.5, 3.6 s | 52 to 56 MB | 3.9 to 4.2 MB |
| f081211 | 1.7 to 1.9 s | 3.3, 3.4 s | 59 to 62 MB | |
| 9f1d1bb, which judges on several threads | 1.7 to 1.8 s | 3.3, 3.4 s | 67 to 72 MB | |
| 9f69b95, after the [probes' second round](probe-batches.md#a-second-round-what-is-left-beside-the-packets) | 1.8 to 2.0 s | 3.5, 3.5 s | 67 to 71 MB | 4.1 MB |

CPU and traffic have held, and **memory has not**. The second step came from giving each relay's timings a vector of their own: 8 MB of small blocks, which stay in the arena of each thread that judged.
Side by side, once each, those took 65 to 72 MB, and one block for all takes 59 to 61 MB. With `MALLOC_ARENA_MAX=2` as well it was 53 to 61 MB, which we left, since a large node's probe thread would then share a lock with the verdict.
We have not traced the first step of about 6 MB.
