# Lists that do not grow with the roster's changes

## The problem

A list named each change with 17 bytes, and any difference gave it a holding of its own. In a wave of joins every member so sent 48 KB to every other, and then fetched much of that again.
In the simulator, 205 members took in 12.8 MB each, and a quorum's lists were there after 10.6 s of a wait of 16. Colluders could cause a third of that in every epoch, by changing their claims.

The promise to keep was that a block holds exactly the changes that f + 1 of its lists name. So every member must end up with 171 signed lists.
The limit is their entropy. At 30,000 relays that is 730 bytes for 3% of missing reports, 750 for a quota of changes, and 250 for 1,875 of 2,500 known joins.

## The options

Only the last was built. The others failed on paper, each by an attack that costs colluders little.

| Option | Why not |
|---|---|
| The leader chooses the changes, and voters check their directories | A leader could leave out a join. One honest member with a newer directory and f liars could also make a change due that no quorum backs. |
| Agree on the changes earlier in the epoch | It is a second consensus, or the same 11 MB at another time. Nodes that all start after the close would still pay it. |
| Lists go only to the leader | Its line then carries all of them twice, in and out. All to all is the least for a line, since each member needs the signatures anyway. |
| A list holds one hash of its tags, and the block opens it | The leader must learn every list's choice in each contested slot, and the block needs a new section. A list whose signer has died cannot be used. |
| A list is its difference from one that a leader published earlier | A colluding leader gives each member another. Changes that come at the cutoff still cost 17 bytes in every list. |
| The receiver fills in the tags from its own pool, with hints and requests for the rest | Eight colluders who send rival requests at the cutoff make every guess wrong. |
| Shorter tags | They are what keeps a leader from swapping in an unlisted address. Eight bytes had been broken before. |
| **Name a change by its place among the directory's rows** | Chosen. No message of a colluder changes a directory, so the receiver never guesses. |

## What was built

- **Tight sets** (sealed, version 6). A list's sets are their runs in Rice's code. That takes 7.5 bits for a missing report where runs took 16, and never over a bit a relay.
- **Plain tags** (sealed, version 6). A new claim, a departure, or giving up one of two addresses needs no new row. Those are what colluders can ask for in every epoch. Each is now a bit in a set.
- **The catalogue** (only on the wire). Other names travel as places in the sorted names of the sender's rows that the roster lacks. A receiver with another directory fetches that catalogue once.
- **Whole, and not short, while reports still arrive.** The short form then only adds a request to each list.
- **A block's lists go to nodes without a seat as one zstd frame.** It finds the tags that they share.
- **A leader waits for lists that are not bloated,** for up to a second. Bloated is over twice the median, without the tags that the catalogue explains.
- **Joins that meet in a slot take turns.** In a wave of 2,500, about 95 pairs meet. Half of the members then held the wrong one.
- **The leader's outline** leaves out the changes of its own list too, and is in tight sets. The leader pays for it once for each member.
- **A list is its signer's only offer** of reports, changes and tickets to members that are not its neighbours. On real machines those announcements had been as large as the lists, at up to 1.9 MB a member.

## What each gains

These are single runs of `close_bench --nodes 600 --until-served`, with 205 members and 30,000 relays, on a busy machine. Seconds are from the close. Other work on the close landed between the rows, and moves the wait by up to 0.2 s.

| `--joins 2500 --other-changes 937` | A quorum's lists | The proposal | The wait at 99% | A member's lists in, KB | The block's lists, KB |
|---|---|---|---|---|---|
| Before | 10.6 | 13.3 | 16.0 | 11,250 | 8,187 |
| Tight sets and plain tags alone | 8.0 | 9.2 | 11.8 | 7,890 | 5,578 |
| And the catalogue | 0.31 | 0.91 | 3.4 | 226 | 5,578 |
| And sets that are read a word at a time | 0.28 | 0.91 | 3.2 | 226 | 5,578 |
| The same, while 15% of the seats make up names | 0.61 | 1.29 | 3.4 | 453 | 5,573 |

| `--late-reports 600` | A quorum's lists | The proposal | A member's lists in, KB |
|---|---|---|---|
| Before | 0.62 | 1.23 | 392 |
| Tight sets | 0.34 | 0.80 | 226 |
| And whole while reports arrive | 0.34 | 0.81 | 215 |
| And the tight outline | 0.35 | 0.65 | 215 |

Sending lists whole gained no time here. It spares a member some 600 messages, which cost more on real machines than in the simulator.
With 3% of the reports absent as well, and 400 µs a message, leaving out the announcements took a member's from 265 to 34 KB, and the wait from 4.34 to 4.25 s.
At 100,000 relays, with 8,300 joins and 3,125 other changes, 192 members had a quorum's lists after 1.3 s. The wait was 7.9 s, of which 2.9 went to the changes that differ. Each node without a seat then got the block's lists four times over, since its requests were hedged.
The benchmark fills each pool in an order of its own, as if joins took no turns. So it does not show what the turns gain. They should remove the leader's fetch, which takes 0.28 s here, and the members', which takes 1.1 s.

## What is left

- A block still holds each tag once for each list: 5.6 MB in a full wave, which members hash and write before they vote. Stores and the wire compress it.
- Colluding seats that show their lists only to the leader, or each member another, make members fetch those as plain pieces. In a full wave that is 1.2 MB. It was not timed.
- Versions 4 and 5 keep the old lists, since nodes of release 0.5.0 must read them.
- Lists that were asked for first came packed too. That could [stall a small committee](bugs/a-lost-catalogue-hides-lists.md).
- A first form of the catalogue was fixed when first needed. A colluder could then have frozen it at the start of an epoch, with one request. It now follows the directory until the node has listed.
