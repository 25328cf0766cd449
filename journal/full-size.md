# The close on 23,000 nodes

Real networks have 1.3 relays to a machine, so 30,000 relays are 23,000 nodes, or 90 for each seat. No run had more than 500.
Simulated at that size, **99% of the nodes served a spoiled epoch's verdict after 11.8 s. They now do after 5.5 to 5.6 s, against a floor of 2.5.** The target was 7 s, and the goal of 4.5 s is missed.

Every figure here charges 1.3 s for one judging at 30,000 relays, and 50 µs for each message. Times are seconds from the close.

## How to see it

A simulated node took 70 MB, since it held its own reports, block and state. `bench/close` runs the real protocol on every node in 0.5 to 1 MB each.

| Option | Outcome |
|---|---|
| Few seats, for the same ratio | Kept as the quick setting. It hides the members' own exchange, and the large hosts. |
| Fewer, larger reports | Not built. The pieces and the pace go by real sizes. |
| Real members among scripted nodes | Not built. The script would be a second protocol, and the one under test. |
| **Share what all hold alike** | The linker diverts twenty functions to ones that compute each result once, and charge every caller its cost. Pools share their pages, and nodes one block. |

Nodes start 30 s before the close, with the reports in their pools. They link, and find out that they are level, as real ones do.
Each has one core, which its three busy threads share evenly, and a line of 10 Mbit/s that serves its links by turns. A trip takes 84 ms on average, and never under 10, so threads run all nodes side by side for 10 ms at a time.
Colluders are scattered. Four honest hosts have 1, 0.7, 0.5 and 0.3% of the relays.

It leaves out HTTP, TCP's slow start, lost packets, unequal cores, old epochs and the next epoch's links. Nodes that lose power stay down, and are not counted. It checks no promise: the simulator does that.
Costs are processor time on a busy machine, so two runs of one seed differ by about 0.1 s. Each build draws other leaders, and one more faulty leader costs 0.15 s.

```sh
build/bench/close_bench --spoiled --until-served                      # 9 minutes of a core, and 11 GB
build/bench/close_bench --spoiled                                     # Until all have judged: 45 minutes, and 22 GB
build/bench/close_bench --spoiled --nodes 1440 --seats 16             # The same ratio: 90 s, and 1.5 GB
build/bench/close_bench --spoiled --nodes 1200 --until-served         # The members' exchange: 2 minutes
```

The baseline is 8dc37a4c with the benchmark's own commit, b9f8ff71, which spares a node some copying. Later runs had jemalloc preloaded, which makes them quicker, and a node's steps a little cheaper.
The whole output is kept for [the baseline](full-size/before.txt) and for [the first seed afterwards](full-size/after.txt).

## What each change gained

These have 1,440 nodes and 16 seats. Each row adds to the one above, and is one run.

| | Members serve | 99% serve | 99% have judged | Proposal to block | A member sends, MB |
|---|---|---|---|---|---|
| The baseline | 6.1 | 11.4 | 11.4 | 3.2 | 4.3 |
| Nodes serve on the seal | 6.1 | 7.3 | 11.3 | 3.2 | 4.3 |
| **Members first:** other nodes ask them for the block only once they have sealed | 4.6 | 5.3 | | 1.7 | 0.7 |
| All that follows | 4.5 | 5.2 | 11.7 | 1.7 | 0.8 |

Members first replaced subscriptions. A subscriber had fetched its pieces during the vote, from lines that the vote needed.
A block's lists, which are 340 KB whole, now come shortened with any outline.
The cost falls on version 4, which has no flood: until a network switches, a node without a seat needs two more round trips for each hop. That was not measured.

The rest matters only with 256 seats. These have 1,200 nodes, and come from [these switches](full-size/switches.patch) on 0c0ab4ee.

| Switches | | Proposal to block | Notarized | Members serve | Messages sent | Kept |
|---|---|---|---|---|---|---|
| None, on 2,000 nodes | | 1.88 | 3.52 | 5.15 | 4,710 | |
| A | A list counts as an offer, so no reports are announced to its signer. That saves 105 of 185 KB. | 1.92 | 3.44 | 5.05 | 4,070 | Yes |
| AD | **No tags from the leader,** if only reports differ | 1.62 | 3.16 | 4.80 | 4,050 | Yes |
| ADE | A piece's expected size is learnt | 1.63 | 3.15 | 4.76 | 4,060 | |
| ADEF | Offers go to 14 members, and not 48 | 1.91 | 3.70 | 5.34 | 3,580 | |
| ACDEF | The same, but a piece from the leader is offered to all | 1.95 | 3.52 | 5.16 | | |
| ADEP | Peers that have delivered are asked first | 1.65 | 3.18 | 4.78 | 4,050 | |
| ADEHP | The last pieces are asked of two at once | 1.63 | 3.15 | 4.77 | 4,080 | |
| ADEGIP | Even turns, and a piece from the leader is offered to as many as 300 KB serve | 1.60 | 3.15 | 4.75 | 4,080 | |
| ADEGIHP | All of those | 1.60 | 3.09 | 4.72 | 4,080 | |

We guessed that offering to all would save a step. It did not: a member with four pieces then owes 1.4 MB, its links take turns, and so nobody gets those pieces before everybody does.
Nor was the tail due to colluders' offers, which drew one request in twenty. A trace showed the lines about two thirds busy throughout. Together the five last switches gain 0.08 s for 13% more bytes, so none was kept.

Leaving out the tags has a cost. If only one report differs, members now swap about 140 KB each where they swapped almost nothing, by calculation. And a colluder who signs two lists or dealings brings the tags back.

A step's messages to one link now take one write, so a vote and the news that follows it share a packet. By the simulation's count that spares a member a fifth of its writes, or 0.04 s. It was not timed on sockets.

## The results

| | Seeds | Before | Now, at 99% | View | Floor |
|---|---|---|---|---|---|
| 23,000 nodes, spoiled | 3, and 1 before | 11.8 | 5.5, 5.6, 5.5 | The first live leader's | 2.5 |
| 2,000 nodes, and colluders send their lists | 1 | | **9.5** | The first live leader's, which was the fourth | 2.4 |
| 2,000 nodes, calm | 1 | | 1.5 | The first | 0.7 |
| 100,000 relays on 5,000 nodes, spoiled, with 4.5 s for a judging | 1 | | 12.8 | The first live leader's | 6.6 |

**Colluders do more harm if they list.** One who then leads is waited for, and that run's proposal came at 4.9 s. Its block took 2.1 s, since the turns of silent listers lapse. So the target of 7 s holds for silent seats, and not where a colluder lists and leads, as one can in about one epoch of seven.

The full ratio at 100,000 relays is 77,000 nodes, which did not fit. Their flood would have one or two more hops, of about 0.5 s each.
At 30,000 relays the baseline lost no view either, so this model does not show the losses that a model's earlier runs had on lines of 1 Mbit/s.

### What stands before the floor

| Phase | Floor at 30,000 | Measured | Floor at 100,000 | Measured | Why |
|---|---|---|---|---|---|
| Lists, a new leader and its proposal: three trips | 0.25 | 1.05 | 0.25 | 1.36 | A quorum waits for its farther members, so a round takes 0.16 to 0.2 s. The dead leader gets 0.45 s. |
| A round trip, and the 2,250 or 7,500 reports that differ | 0.47 | 1.61 | 1.17 | 3.89 | The leader's line and then the members' carry each piece, one after the other. Two steps of offer, request and answer lie between. |
| Their signatures, and one judging | 1.37 | 1.71 | 4.73 | 5.45 | The same core checks the votes and the openings, and hashes the block again to serve it. |
| Endorsements | 0.08 | 0.32 | 0.08 | 0.56 | The seal needs 171 of 196 live seats, and so waits for the late ones. |
| The flood: three hops, or two | 0.34 | 0.77 | 0.41 | 1.56 | Each hop spends 0.05 s, or three times that, on the table before it passes it on. It pushes to four at a time. |
| **In all** | **2.5** | **5.5** | **6.6** | **12.8** | |

A calm epoch's floor is six trips and the flood. Its proposal comes at 0.40 s and its seal at 1.08, which is 0.17 s for each later round: messages no longer matter much beside the distance to a quorum.

The next gains, in order: a faster judging counts in full. Requests that wait at the member whose turn a piece is would save about 0.3 s, but only while no colluder lists. A node could pass the table on before it has made its own difference.

Nodes without a seat finish their own judging no sooner than before, at about 12 s. Receipts and explanations wait for that.

## Large hosts

In the baseline the slowest members were large hosts, to judge by their handshakes. One spent 8.6 s of the close in steps, and sealed at 12.9 s, since it fed hundreds of subscribers and shook hands with those it had just refused. Its steps now take under 0.6 s.

A refused node had finished its handshake, which reset its back-off, so it dialled again every 2 s. Now a link that the far end closes within 2 s is a refusal. The waits are 0.2 s, 3 s, 51 s and then ten minutes, until the next epoch.
Members never count it against each other, and a node does not count a link that it closed itself.

`build/bench/host_bench --seconds 15` puts one real node with 300 of 30,000 relays among the 2,000 that draw it first, on loopback. It kept its 576 places, in 54 MB.

| 15 s of | Dials | The node's CPU, s | Answers |
|---|---|---|---|
| Linking | 8,239 | 4.0 | |
| Staying linked | 1,471 | 1.9 | |
| Asking | 288 | 1.3 | 15,663, in 6 ms at the median and 12 at 99% |

So a request and its answer cost at most 80 µs, with the protocol's steps, and the simulation's 50 µs a message is on the safe side. Without the back-off the 1,424 refused would dial 10,700 times in each row, by calculation.

Two other limits were mended by calculation and unit tests, and not seen at size.

- **Members' guests.** A node whose report spread slowly dialled eight members and stayed. The committee has room for 4,096 such nodes. It now dials as many as would fit if all did so, from two to eight, and leaves once its report has spread. If all 23,000 did so at once, each member would still have 180 callers for 128 places, and some would need a second try.
- **The roll call.** A call that reaches a member goes on to every seat, and a seat answers eight a second. So outsiders' calls could fill every queue, and starve the members' own. Each member now passes them on no faster than one queue empties. We kept the call for nodes without a seat, since one of another address family needs it.
  Most of them still serve `held` once a decision has taken a minute. One answer for many callers, signed over a tree of their nonces, would mend that.
