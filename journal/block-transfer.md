# How a block travels

A block is 2.9 MB, and every member must hold it before voting. A leader with 100 Mbit/s needs a minute to send 255
copies. But nearly all of a block is reports that each node already has. So the leader sends an outline, the sets of slots,
and the others build the block from their pools. The doubt was what happens when colluders sign two reports each, so that
nobody's pool matches the leader's. [The alternative](block-transfer/whole-block.patch) fetches every part.

```
git apply journal/block-transfer/whole-block.patch      # On 67c6a9c, for the alternative.
build/bench/network_bench --nodes 150 --epoch-seconds 400 [--two-reports]
```

This is the simulator with 9,000 relays and 256 seats, one seed each, in virtual time.

| | Decided in view | Close to seal: median, 99% | Seated nodes' traffic after the close: median, worst | Others': median |
|---|---|---|---|---|
| **Outline** | 0 | 0.8, 1.6 s | 0.4, 0.7 MB | 0.06 MB |
| **Outline**, 1,350 relays sign twice | 0 | 3.5, 4.6 s | 1.5, 28 MB | 0.6 MB |
| Whole block | 8 | 64, 69 s | 20, 319 MB | 3.0 MB |
| Whole block, 1,350 relays sign twice | 27 | 472, 476 s | 67, 490 MB | 5.5 MB |

The outline wins by far, also under the attack. There the first build fails its hash, the node asks for an 8-byte tag of
each part, and fetches those that differ.

The comparison is unkind to the whole block. The patch keeps timeouts and allowances that were chosen for outlines, so
views expire while the block is on its way, and each new leader starts again with another. With longer views and relaying
it would do much better. It could not get under 2.9 MB for each node after the close, which is 2.3 s a hop on a slow line.

One weakness remains. Under the attack one node, which we take to be the leader, sends 28 MB: members ask the leader
first. On a 10 Mbit/s line that is 22 s, and its view would time out. We did not run that case.

## The weakness stopped the log

With 9,000 relays on 300 nodes, every line at 10 Mbit/s and colluders who sign two reports, release 0.3.0 had no seal seven minutes after the close.
Every member asked for 72 KB of tags and then for the parts. Requests ran out after 2 s and views after 4 s, so each answer came too late and was asked for again.
The simulator had missed it, because small messages were free there and nothing limited what a host took in. Its links now share their line, by the same queue as the lab's real nodes.

### Options

| Option | Outcome |
|---|---|
| Longer timers | Tried by a model before this work: 6.4 s in virtual time. It hands that time to any leader who hides its block, and still costs a tag for each part. |
| Settle on the lowest of two reports before the close | Not built. A colluder can show a lower one to the leader alone, at the last moment. |
| Set reconciliation, such as an invertible Bloom table | Not built. With 15% differing it costs as much as short tags, and what it yields cannot be checked or passed on until the whole block is there. |
| Descend the report tree | Not built. One round trip a level, and scattered differences touch nearly every node of it. |
| **Pieces** | Built. [The manual](../docs/protocol.md#how-a-block-travels) describes it. |

Tags of parts go from the asker to the holder, on the half of each line that is idle. The asker's salt lets them be two bytes long.
A piece of 128 reports is a subtree of the header's root, so it is checked by itself. The other sections have only one flat hash, so there a peer's tags are followed on trust, beside other peers' tags, until the whole fits.
[Version 3](version-3.md) can give those a tree too, and the state.

### What each step gained

Seconds from the close to the seal, at 99%, with `network_bench --two-reports --line-mbit 10`. Each is one run on a busy machine, and the processor time in it is measured, so differences under half a second mean little.
In the first two rows a long message still passed the two lines one after the other.

| Step | 300 nodes | 150 nodes | Most pieces sent by one node |
|---|---|---|---|
| Release 0.3.0's transfer | Unfinished after 15 minutes of running | | |
| Pieces. A member offers to all only what it got from the leader | 4.8 | | 3.2 MB |
| [Requests and answers carry offers too](block-transfer/offers-on-requests.patch), and any peer is asked for one piece at a time | 4.4 | 5.6 | 2.9, 3.3 MB |
| Members offer all their gains, every 0.15 s or so | | 5.5 | 3.5 MB |
| Few holders are spared: asked last, rested between answers, and left out of the pace. No offers on requests | 5.2 | 4.6 | 2.9, 1.9 MB |
| Every 0.9 s the lesser sources are asked too, against colluders who only offer | 5.5 | | 3.6 MB |

The last also gives 5.8 s with `--faults --missing 0.03`. The one before it gave 6.7 s there, 2.5 s at 100 Mbit/s, and 30 s at 2 Mbit/s, in the fourth view.

So the stall is gone with the first step, and **the later ones show no gain at 300 nodes.** We guessed twice that better offers would spread the load, and were wrong both times.
A member needs about 0.2 MB, but a few nodes still send 3 MB, which takes their lines all of the 2.5 s from the proposal to the votes. Finding out which nodes those are, and why they are asked, is the next step toward the floor of 1.1 s.
After that come nodes without a seat, which begin to fetch only at the decision and are about a second behind.

On real processes, with the command in [the bug's page](bugs/two-reports-stall-thin-lines.md) and the step before the last, all 300 nodes sealed: in the first view at 10 Mbit/s, and in the second at 2 Mbit/s.

### Other timers that ignored size

| Where | Before | Now | Test, on a line of 1 Mbit/s |
|---|---|---|---|
| A view | Ran out while its block came | Goes on while pieces come, up to a bound. A first version gave time for each byte. By calculation that was too little at 2 Mbit/s, and a trickling leader gained as much. | |
| Gossip | A request ran out after 2 s, and pages were 512 KB | Pages are 8 KB, and a request stands while the line is busy with new items | 1.67 times the reports' bytes before, and under 1.25 now |
| A state | Late pages were dropped, and each new peer began again | Late pages count, the furthest peer goes on, and the open epoch rests during a proven skip | 14 times the epoch's bytes before, and under 2 now |

The state's first mend alone left 3.3 times. Taking old states from the peer that sent a block's last piece chose the slowest peer. Taking them from the quickest ran into its ration. So the holders take turns.
Seals, decisions and handovers are under 30 KB each, and their requests already grow longer with each attempt.

## Wholly spoiled pieces

Version 3 changed every beacon, and so the leaders of `ThinLines.CarryABlockWhoseReportsWereSignedTwice`. It then took 15.2 s, over its limit of 15, where two other seeds took 4.8 and 6.2 s.
Its colluders have neighbouring ids, so five pieces differ almost whole, and this leader held a mix of reports that hardly anyone else did. It was asked for 530 KB at once, on a line of 0.5 Mbit/s.
The answers shared that line, so the first arrived after three seconds, and the view ran out.

| Option | That seed | The other two |
|---|---|---|
| Nothing | 15.2 | 4.8, 6.2 |
| An answer is at most 512 KB divided by the members | 15.8 | |
| **At most 64 KB divided by the members,** or one piece | 14.8 | |
| A view waits twice as long for the next piece | 15.8 | 4.8, 6.2 |
| The last two together | 15.3 | 5.0, 6.2 |
| [Two copies of a piece in 0.3 s](block-transfer/two-copies.patch), which also fails the test of false offers | 14.7 | 4.8, 6.1 |

The kept option brings the test under its limit, but **these differences are as small as chance, and the weakness is not mended.** By calculation the leader need send only 40 KB.
The next thing to try is for it to send each piece that it knows to be disputed to a few members unasked, before anyone asks.

## Turns at the leader

The nodes that sent 3 MB were the leader and the first members to finish. The simulator's colluders have neighbouring ids, so about eleven pieces of 20 KB differ, and 170 members each asked a holder for one of them at once.
The answers shared one line, and so all arrived at the end.

| Option | Outcome |
|---|---|
| The leader pushes disputed pieces unasked | Not built. A pool keeps only the first report, so the leader does not know which are disputed. |
| A fixed tree for each piece, with requests that wait at the parent | Not built. By calculation it saves 0.3 to 0.7 s, but a colluder who lists and then falls silent cuts off its whole subtree. |
| **Turns at the holders, and offers to a few** | Built. [A grid](piece-grid.md) in its place was taken back. |

These are spoiled runs of `network_bench` at 10 Mbit/s, one seed each, on a machine with a load of 100 to 400. Each took ten minutes or more, so **the changes were measured in groups, and not one by one.**
From the second row on, silent colluders also withhold lists, pieces and seals, as the lab's do. So the first row is of another test.

| 9,000 relays on 300 nodes | Median | At 99% | Proposal to block, at the median member | Most pieces sent by one node | A member's messages |
|---|---|---|---|---|---|
| Before | 4.45 s | 5.88 s | 2.1 s | 3.8 MB | 4,290 |
| Turns, offers to a few, short outlines, and announcements to 16 members at a time | 3.88 | 6.20 | 1.5 | 1.3 | 2,620 |
| The last pieces are asked for again sooner, and nodes without a seat fetch during the vote. Two leaders were lost. | 3.79 | 4.99 | 1.5 | 1.8 | 2,850 |
| They first wait for the pushed lists, and replace silent sources. Seed 2. | 3.65 | 4.70 | 1.4 | | 2,470 |

The second row took `ThinLines.CarryABlockWhoseReportsWereSignedTwice` from 14.8 to 8.3 s.

### What stands before 3, 6 and 20 s

| Seconds | 9,000 on 300 nodes | 30,000 on 400 |
|---|---|---|
| Lists, giving up on the dead leader, and the next proposal | 1.0 | 1.1 |
| Tags, the leader's copy, and two or three steps of offer, request and answer, until a quorum has voted | 1.7 | 2.8 |
| From then until the slowest nodes without a seat have the block | 1.3 | 2.1 |
| Judging | 0.8 | 2.4 |

Not tried: pushing the tags with the outline, which saves a round trip twice, and smaller pieces where much differs.

**100,000 relays on 64 nodes took 71 s,** and was decided in view 6. The median member had the first block after 7.5 s, and spent 33 s in jobs, since it judged two lost proposals as well as the final block.
By our reading, members who finish first give up 2 s after their last piece, and so spoil the view for the rest. They now wait three times as long as their own fetch took.
The same seed then took 29.5 s, and 9,000 relays on 64 nodes at 1 Mbit/s took 23 s for 39. Other nodes were killed in each pair, so part of that gain may be chance.
**The slowest members still need 20 s for the block where the median needs 6,** and a quorum waits for them. We do not know why, and that is what stands before 20 s.
All other runs on this page came before that change, and before [quick lines asked for all dealings](bugs/silent-colluders-slow-every-seal.md).

A node's 7.3 MB in a calm hour at 30,000 relays are 5.3 of reports, 0.9 of announcements, 0.7 of dealings and 0.4 of all else. Reaching 6.5 MB takes a denser code for announcements, and dropping from the wire the 18 bytes of each report that the receiver can infer.
4.5 MB is less than the reports' signatures and times. The busiest node sends five times the median, probably because whoever announces first is asked.

### On real sockets

Under version 3 the lab's `--two-reports` had spoiled nothing: its second report differed by 20 µs, which one byte rounds away. Earlier real runs of version 3 with that option were therefore calm ones.
These use the command in [the bug's page](bugs/two-reports-stall-thin-lines.md), once each, on 25 to 28 cores with a load of 200 to 480. All three decided in the first view, with one verdict on all 300 nodes.
Figures are seconds from the close for members, at the median and at 99%.

| Lines | Block | Decided | Decided, without a seat | Sealed | Served, all nodes |
|---|---|---|---|---|---|
| The lab's usual | 2.1, 2.9 | 5.2, 6.7 | 5.3, 6.4 | 18.7, 23.3 | 26.5, 32.4 |
| 10 Mbit/s | 2.1, 3.0 | 4.5, 5.6 | 4.7, 6.2 | 17.2, 19.7 | 24.0, 27.3 |
| 2 Mbit/s | 5.2, 5.8 | 7.5, 8.3 | 9.2, 10.6 | 21.6, 23.1 | 30.8, 39.9 |

At 10 Mbit/s the median member took 1.2 s from proposal to block, against the simulator's 1.4. The 13 s from decided to sealed are 300 judgements on shared cores.
The 7 to 9 s from sealed to served are shared cores and a shared disk too. In the 12 s after its seal, a node used 0.85 s of CPU and wrote 16 MB, and up to 26 of 30 sampled nodes were waiting for the disk.
That epoch ends a term, so the work includes a new committee's handshakes, beside the next schedule and the history. None of it was put off.

## What thin lines still cost

All of these are in the simulator, in virtual time.

Reports that were signed twice no longer cost a view. In the shape of `ThinLines.CarryABlockWhoseReportsWereSignedTwice`, seeds 1 to 6 all decided in the first.
The slowest seal took 5.1 to 8.3 s with every line at 0.5 Mbit/s, and 1.8 to 3.1 s with only the leader's. `ThinLines.CostNoLeaderItsViewWhenReportsWereSignedTwice` keeps the worst seed.

Withheld dealings cost most after a stall. Here every node restarts ten minutes after a close, and 15% of the seats collude and are silent. The figures are seconds until all have sealed.

| Seats | Lines | Seeds | Colluders only stay silent | They also offer everything, and deliver nothing |
|---|---|---|---|---|
| 121 | 10 Mbit/s, and 200 ms each | 4 | 10 to 16 | 16 to 20 |
| 121 | 0.5 Mbit/s | 4 | 16 to 19 | 21 to 32 |
| 256 | 1 Mbit/s | 2 | | 44 and 45 |

Each had 12 nodes. `ThinLines.RecoverInTimeThoughDealingsAreWithheld` holds a smaller case to a minute.
