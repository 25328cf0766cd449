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
