# A grid for a proposal's pieces

**We took this back.** [Its code](piece-grid/grid.patch) is kept, and the rest of this page describes it. Only the leader's insisting on late reports stayed.
Seats that lie made honest leaders lose their views, which nobody had timed. On 240 machines three such closes took 87, 38 and 31 s. These are the simulator's seconds, with 100 seats of which 15 send false dealings, lists, openings and tickets:

| | Before the grid | With it | Taken back |
|---|---|---|---|
| 3 Mbit/s, seed 1 | 1.9 | 3.9 | 2.0 |
| 1 Mbit/s, seeds 1 and 2 | 4.6, 4.3 | **31.6** in view 6, and 6.1 | 3.8 to 4.3, on three seeds |

False dealings alone gave most of that at 3 Mbit/s. We did not trace it further. We guess that with only a dozen large pieces, each colluder on a route costs a round of 2 s, where offers had led around it.
`ThinLines.LoseNoViewToSeatsThatSendFalseDealingsAndLists` plays the bold case.

When 15% of 30,000 relays sign two reports, a member on real machines needed 3.4 s from the proposal to the notarization, against 0.3 s when calm.
[The earlier design](block-transfer.md) spread pieces by turns at the leader and offers between members. Each step cost three trips, and a member handled about 2,000 messages for it.

Figures are from `close_bench --nodes 600 --until-served --spoiled`: about 200 members, 10 Mbit/s and trips of 84 ms on average. Each is one run of one seed, on a busy machine.

## The limit

A member holds the wrong one of 2,250 reports, which are 352 KB, or 0.28 s of its line. Their signatures take 0.1 s, which can overlap that.
Only the leader is sure to have them, and it does not know which they are. So one request must reach it, and two steps of passing on are the least that fit the lines. With the vote that is five trips, or 0.42 s. **The limit is about 0.7 s.**

## Options

| Option | Outcome |
|---|---|
| Leave the reports of a relay that has signed two out of the block | Not built. A leader must not drop an honest relay on its own word, and the proof is the second report, which is the very traffic. Colluders could also hand one late report each to just f + 1 members, at the same cost to the rest. |
| Let lists name versions, and take the one that f + 1 name | Not built. Of two versions that half hold each, one still has 86 of 171 lists, and the other half must fetch it. |
| Settle on the lesser of two before the close | Not built. It would mend the benchmark's case, and a colluder who shows a lesser one to the leader alone would bring the whole cost back. |
| Coded shares that any member can use, as in a rateless invertible Bloom table | Counted. It needs no tags and no timer, but is 577 KB a member, and 740 KB from the leader when a fifth are silent. That is 1.5 s unless it is cut into many more messages. |
| One member for each piece, whom all others ask | Counted. It saves a trip, and takes 940 messages a member. It is used up to 24 machines. |
| **A square grid, with requests that stand until they can be answered** | Built. `piece_routes.h` and `piece_grid.h` in `src/protocol/peers` describe it. No message is new, and no sealed byte changes. |

## What each step gained

Seconds from the proposal to the notarization, at the median member. In the second column the colluders send their lists, so they get places in the grid, and then deliver nothing.

| Step | Silent colluders | Colluders who list | Most pieces sent by one, in the first |
|---|---|---|---|
| Before | 1.98 | 2.81 | 1.19 MB |
| A grid of seats, with reports hashed as they enter the pool | 1.82 | 2.24 | 1.71 |
| One place for each machine, however many seats it has | 1.44 | 2.39 | 0.93 |
| A silent source is replaced while other pieces still come | 1.59 | 2.10 | 1.45 |
| Equal columns, longer lulls, replacements spread over the row, and signatures checked as pieces come | 1.23 | 1.64 | 0.79 |

The finished program takes 1.32 and 1.80 s. It has the mends under *What failed*, and its votes go through collectors, which the rows above lack.
The last row's changes were measured together. Of them, the early check took the step from block to vote from 0.10 s to 0.02.
With 600 late reports as well, the time went from 2.27 to 1.40 s. A member then sends 130 messages about pieces, where it sent 980.

We guessed twice that the median would be near 0.8 s. It is 1.0 s to the block, because the last of 235 pieces takes nearly the slowest route, and because a member's line also carries 67 KB of tags and 60 KB of paths.
Members without a place are served and do not serve, so the others send a quarter more than they take. Those stand before the limit.

## Pushed further

These have 400 nodes. They are again seconds from the proposal to the notarization.

| Case | Before | Grid | Pieces that a member takes in |
|---|---|---|---|
| Lines of 2 Mbit/s | 7.3 | 5.2 | 556 KB before, and 423 |
| 100,000 relays | 4.9 | 3.3 | 1.73 MB before, and 1.45 |

## Reports that the leader lacks

A leader cannot propose until it has every report that f + 1 lists name. Gossip asks one peer for each and waits 2 s, so a colluder who offers them all holds the block up.
The leader now asks up to four more members that offer them (`Gossip::insist_on`).

[A patch](piece-grid/greedy-offers.patch) lets the first leader live, and has colluders offer every report at the close. With 9,000 relays and 200 late reports, the proposal then came after 0.60 s, against 2.36.
When colluders offer only what they hold, it gains nothing: 0.91 s against 0.90, at 30,000 relays.

## What failed

- **Taking any lull for silence.** At 100,000 relays the leader's answers share its line for a second, and end together. Members asked the spares meanwhile, took in 3.0 MB, and needed 5.3 s. A lull now lasts 2 s until a third has come.
- **Asking for every piece of the other sections too.** The tags in a request for 1,024 slots of changes are 2 KB, so a few rival changes cost each member 75 KB. That tree asks the leader for tags, as before.
- **Quick rounds on very thin lines.** At 125 kbit/s after a stall, the copies that they caused held up the votes, and recovery took up to 120 s for 24. Now the first wait follows the rate that the line has shown, spares are asked only in the first 2 s, a needless request is withdrawn, and seats that have not listed are served last.
  Twelve seeds of that case take 28.8 s on average, against 27.7 before. Three take over 35 s, where two did.

## What is left

A leader still hashes all its reports to make the header, which takes 35 ms. Nodes of release 0.5.0 let no request stand, so in a grid they count as silent until they hold the whole block. That was not timed, nor was a colluding leader.
