# Serving on the seal

A node served an epoch only once it had the block, had judged it, and had stored all of it. It passed the seal on no sooner.
So the slowest nodes set their clients' wait and their neighbours'. [On 500 machines](where-the-time-goes.md), 99% had been sent the seal after 11.5 s, but 90% served only after 15.5 to 18.5 s. Another 0.9 to 1.3 s lay between `sealed` and a client's fetch.

A client checks only the seal and the table's hash. So under version 5 a node now serves on those alone, and judges afterwards. [The manual](../docs/protocol.md#serving-on-the-seal) says what that promises.

## What each change gains

The machine was busy with other work. *One node* is `bench/node/volunteer.py` at 30,000 relays, in three alternating runs of two epochs. *Ten nodes* is the lab at 9,000 relays on three cores, in its second epoch, once.
*Simulated* is `close_bench --nodes 1440 --seats 16`, once, which has the nodes for each seat of a network of 23,000.

| Change | Measure | Without | With |
|---|---|---|---|
| No forecast at the close | Judgings after the close, when a report comes in the last 19 s | Two, if the block then differs | One. It was not timed. On the 500 machines the second cost 4 s. |
| The table is pushed and served | Simulated and calm, 99% of the nodes without a seat | 2.3 s, when they have judged | 1.4 s |
| | The same, spoiled | 11.7 s | 5.4 s |
| The hourly file is made before the seal, and committed alone | One node, from the seal to a client's fetch | 0.43 to 0.64 s, in release 0.4.0 | 0.01 to 0.07 s |
| The rest is stored 250 ms later | Ten nodes, from `table` to a fetch, in the median | 0.23 s | 0.06 s. The full verdict comes 0.2 s later. |
| Gossiped reports are checked in batches | One node's CPU for an epoch | 5.0 to 5.3 s | 4.5 to 5.0 s. Release 0.4.0 took 6.8 to 7.1. |

In the simulated rows, members serve after 0.84 and 4.7 s. So the push takes 0.5 to 0.7 s, and the rest is the members' own. Both columns there are of one run, in which nodes without a seat ask for the block only after the seal.
Before the push existed, its members sealed a spoiled epoch after 6.1 s, and 99% of all after 11.4. Other changes came between.

The files that clients get are the same bytes as before, which a test compares. So a refresh has not grown.

**A network's first table has no base,** so its file is the whole table, and takes about three times as long to spread. Time the second epoch.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What travels | The hourly refresh file, about 16 KB at 30,000 relays. Its reader exists, and is fuzzed. | A bundle's delta, which is larger, and would leave each mirror the hourly file to make as well. The verdict's difference, since scores and positions change in most rows. |
| Push or ask | Push, four links at a time at half of the line's rate, and first tell all neighbours in five bytes. A simulated node sent 97 KB on average. | Offer, ask and hedge. It was designed while we took the file for 60 KB. It costs a round trip a hop, and a colluder who offers first and sends nothing costs another 0.3 s. |
| Pass on the sender's bytes | No. Each node makes the difference anew. | Many deltas lead to one table, so the first sender could pad the file that all clients download for an hour. The seal could name its hash, but old clients could not read such a statement. |
| What is synced first | The file. After a crash the table follows from it and the last judged one. | The whole table: 2 MB more to write while clients wait. Nothing: a node would go back an epoch after a crash. |
| Routes that need the judging | They wait for it. | The epoch before, which a client would see as `latest` going backwards. An error at once, which would break programs that poll `latest/verdict.csv`, for some seconds of each hour. |
| The block's write | It begins while the endorsements travel. | Letting the table overtake it in the commit queue. That would end the rule that a crash leaves the store as it was after some step. |
| Version 4 | It goes on as before. | Release 0.4.0 closes a link that brings an unknown message. Telling the releases apart would be code for one week of each network's life. |
| Judging at a low priority without a seat | No. Such a node now asks for the block only after the seal, so it has served before it judges. | A node shares its machine with a relay, and would judge ten times slower whenever that is busy. |
| A stale forecast | None begins in the last 19 s, and the second comes 30 s before the close. | Interrupting it needs checks all through each version of the rule, of which the frozen ones may not change. |

## What is left of a node's CPU

This is one epoch at 30,000 relays, by `perf`.

| Work | s |
|---|---|
| Judging, the verdict and the next state | 1.2 |
| The reports' signatures, at 31 to 34 µs | 1.0 |
| The benchmark's own: each of its two peers proves 128 seats on every link, and listens at 15,000 addresses | about 0.6 |
| The store, mostly turning the last state and verdict into differences | 0.25 |
| The history | 0.15 to 0.3 |
| Links, probes and the steps between | 0.5 |
| Summing the dealings, and the table | 0.2 |

The first two rows alone are near the goal of 2.5 s. Two cheaper ways to check signatures were counted, and not built.
Pippenger's method needs as many additions as ours at 200 reports, and a page of gossip has at most 45. Keeping every key decoded would save 0.17 s for 5 to 8 MB.

## What it does not do

- A node that was down at the close gets the table at once, but serves it as `held` until it has judged and is level.
- Only the open epoch's table is taken. A node that is further behind replays or skips, as before.
