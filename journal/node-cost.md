# What a node costs

The baseline's nodes hosted 300 relays each, and used 18 s and 93 MB of traffic an epoch. That said nothing about a
volunteer with one relay, so the lab got `--lone-seats` and `--lone-relays`. The results are in
[performance.md](../docs/performance.md). We expected to find a gap to close, and found little.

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
| A member writes the reports, the block, and the block again | About 8 MB an hour, of which one copy stays. The first two are what Saved rests on. |
| Several rosters are held at once | The peak is under 70 MB with the lab's world in the same process, and 17 MB of that is mapped files. |
| A node that restarted after the close took up to 15 s to serve | In the three slow cases that we read, it had the block within 1.2 s. The rest passed between decision and seal, all in the same seconds of an overloaded machine. On a quiet one, shared by 100 nodes, the slowest took 4 to 7 s from its restart. |
| HTTP has no limit on its sending rate | Still so. Downloads can fill a slow line, and then delay the probes. Put a mirror in front of such a node. |

## The wait on one machine

On the busy machine we saw waits of 12 and 29 s. They are the host's: each node needs about a second of CPU between
close and seal, and 100 or 290 nodes ask for it at once, on 32 cores that others were using. In the 29 s run, 99% of the
nodes had the decision after 5.6 s. `bench/network` gives the network's share of the wait in
virtual time.
