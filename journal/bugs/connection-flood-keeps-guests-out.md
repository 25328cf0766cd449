# A flood of connections from many providers keeps new guests out

Status: open

- **Known** from the project's own records.
- **Cause.** A node turned its guests away at random and cut short its oldest handshake, and 64 sources could fill its listener before any key was shown.
- **Mended.** Guests whose keys the log or the directory has keep half of the room. Within each kind the older half stays, and otherwise the *provider* (IPv4 /16 or IPv6 /32) with the most guests, or handshakes, loses one.
  As the listener fills, a source may hold no more connections than are free, and a provider four times that.
- **Cost.** One provider gets 819 of the 1,024 connections at most.
- **Mended later.** The newer half still turned over as fast as a flood dialled, so one from 65 providers, or from the node's own, broke every new link. Now half of it stays by lot: providers take turns, and within one its sources do. Half of the handshakes do too.
  A node without relays tries up to 64 others, and each keeps 32 guests so, or 16 beside as many relays. Against P providers it can expect 2,048 / P links that last, at any rate of dialling. In the tests with 100 providers, or 100 addresses at its own, at least 8 of 64 nodes keep it, where fewer did before.
- **Mended again.** It no longer stops at those 64, but goes through the roster and keeps the nodes that keep it. Among N nodes it can find 32 N / P links that last. Where one node in a hundred keeps it, it has eight within ten minutes.
  That lets it follow the log, but not call a verdict `latest` on its sample's word, and the lots are drawn anew in each epoch. The flood's own relays can also be its eight neighbours, and tell it nothing.
- **The limit.** A flood's node and an honest one that hosts no relay can send the same bytes. Swap their addresses, and the listener sees the same. So no rule keeps the honest one more often than the flood's, and P + 1 of them share the room.
- **Not built.** A pass that a listed relay signs for a node without relays, which would tell the two apart. It needs a new message and a way to issue passes.
- **Tried, and not kept.** All of the room by lot, and lots that work can improve, with [this patch](../overlay/guests-by-lot-or-work.patch). The work is only modelled. This many of 64 nodes kept the honest one beside 800 providers:

  | Its work, against that of each of the flood's sources | 1 | 4 | 16 | 64 |
  |---|---|---|---|---|
  | A quarter of the room by lot, as built | 2 | 12 | 45 | 64 |
  | All of it | 8 | 38 | 64 | 64 |

  Lots alone cannot pass the fair share of ten, and they let a flood break links that were there before it. Work would help, since a flood must pay at every node. But it needs a new message, and a node without relays would have to outspend each of the flood's machines.
- **Tried, and not kept.** Turning away the provider that had dialled most often, in place of the one with most guests. In a unit trial of 4,000 dials, an honest node that redialled after every 20 was linked 100% of the time against 200 providers, for 89%.
  Against 1,000 or 4,000 it was 0%, for 88%: its own redials made it the worst. That variant never forgot a dial, and one that does was not built.
- **Tried, and not kept.** [Guests take the places that no neighbour or member uses](../overlay/guests-in-spare-places.patch), so that a node keeps up to 704 in place of 128. The honest node dials at another point of the flood at each of 64 nodes.

  | | As built | With the patch |
  |---|---|---|
  | Nodes that keep it beside 800 providers | 14 | 55 |
  | Beside 4,000 | 1 | 11 |
  | Time for each dial of those floods, one run on a busy machine | 50 µs | 280 µs |
  | Sent by a member from the close to the seal, beside 700 guests that ask for nothing, in three seeds | 154 to 248 KB | 264 to 337 KB |
  | The seal, after | 0.75 to 1 s | 1 s |

  The expected failure passes with it, but five times the providers bring the fault back. Meanwhile each dial of any flood takes over five times as long, on the thread that votes.
- **Why no size of room ends it.** Take a node with room for G guests, and P + 1 diallers at as many providers, who send the same bytes in a random order. Nothing that the node sees depends on which is the honest one, so it keeps that one with a chance of at most G / (P + 1).
  With 128 and 800 that is 10.2 of 64 nodes. G is bounded by the node's memory and descriptors, and the flood chooses P. Only something that the flood lacks can do better, such as a listed key, which relays already show.
- **Tests.** `FloodTest`, of which three fail without the lot and one shows the limit, the `AKeylessCrowd` tests of `PeersTest`, and `Links.AFloodFromManySourcesLeavesRoomForAnother`.
