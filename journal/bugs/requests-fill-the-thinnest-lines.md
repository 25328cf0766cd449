# Peers that keep asking for blocks can fill the thinnest lines

Status: open

- **Known** from the project's own records.
- **Cause.** [The ration](block-requests-spoil-probes.md) was a fixed 600 KB a second, and the node does not know its line.
- **Mended in part.** A time is the quickest of 12, so the line need be free for only a few. A node that is much in demand rests for a third of the epoch, which outlasts the 64 MiB that its links can have queued. Short pauses would not.
- **Options that lost, on argument.** A budget for the hour would let a cheap flood slow every node's serving twelvefold at once. A ration that follows the links' backlog would let one peer that reads nothing stop it.
- **Cost.** Beyond 64 MB, a node that probes serves almost nothing for 20 minutes of the hour. Relays get another 24 MB. No node rests in a stall, and [others serve meanwhile](rests-delay-a-returning-node.md).
- **Mended again.** The operator of a thin line must already set `http_mbit` under half of it, or HTTP fills it. Under its default of 5, that setting now shrinks the ration and the gossip's allowance in proportion. At the default nothing changes.
  In [this trial](../overlay/shaped_line.py) one guest kept asking a real node of 200 relays, whose uplink the kernel shaped. These are the pings over that line that took under 2 ms, from 40 to 120 s into the flood, in one run each. No rest fell in that time.

  | Line, Mbit/s | 2 | 1.2 | 1 |
  |---|---|---|---|
  | Before, with `http_mbit = 1` | 1% | 0% | 0% |
  | After | 71% | 15% | 0% |
  | After, with the default | 1% | Not run | Not run |

  Such a node serves a peer that is catching up at 120 KB a second while it probes, however wide its line really is.
- **Tried, and not kept.** [A patch](../overlay/pausing-backlogs.patch) that needs no setting: in every other two seconds, the kernel all but stops each link that has a backlog. A full line makes every busy link such a one, and a peer that reads nothing slows only itself. These are the same trial's pings under 2 ms, at 2 Mbit/s with the default, in one run each.

  | The flood | One guest | Eight guests | Eight that dial anew each second |
  |---|---|---|---|
  | As built | 0% | 0% | 0% |
  | With the patch | 95% | 74% | 2% |

  A new link has no backlog yet, so a flood need only redial. Pausing new links too would let one slow reader hold up everybody. The patch would also have to be off at the close, when honest links have backlogs.
- **Left.** A line of under about 1.2 Mbit/s, since `http_mbit` is a whole number. And a thin line whose operator keeps the default: the rest and the gossip then take up to 1 Mbit/s, so one of under about 1.5 Mbit/s can be full throughout.
- **Why no ration can protect such a line.** A probe crosses the line both ways, and a stranger's packet has crossed it before the node can refuse it. So whoever can send 1.5 Mbit/s fills the way in of such a line, even to a node that serves nothing.
  A smaller ration only raises the attacker's cost to that, or to the rate of the way in where that is the wider.
- **Tests.** `PeersTest.PeersThatKeepAskingLeaveEvenAThinLineFreeForSomeOfEachPairsTurns` models a line of 2 Mbit/s. `ARestNeverFallsInAStallAndAKeylessCrowdTurnsNoRelayAway` bounds the cost.
  `WhileItProbesANodeServesLessThanAThinLineCarries…` passes with `http_mbit = 1`, and is expected to fail with the default. `faults.greedy_peer.a_node_that_is_told_of_a_thinner_line_serves_less_still` fails on d047d060.
