# Peers that keep asking for blocks can fill the thinnest lines

Status: open

- **Known** from the project's own records.
- **Cause.** [The ration](block-requests-spoil-probes.md) is a fixed 600 KB a second, and the node does not know its line.
- **Mended in part.** A time is the quickest of 12, so the line need be free for only a few. A node that is much in demand rests for a third of the epoch, which outlasts the 64 MiB that its links can have queued. Short pauses would not.
- **Tried.** Nothing else was built. A budget for the hour would let a cheap flood slow every node's serving twelvefold at once. A ration that follows the links' backlog would let one peer that reads nothing stop it.
- **Cost.** Beyond 64 MB, a node that probes serves almost nothing for 20 minutes of the hour. Relays get another 24 MB. No node rests in a stall, and [others serve meanwhile](rests-delay-a-returning-node.md).
- **Left.** The rest and the gossip take up to 1 Mbit/s, so a line of under about 1.5 Mbit/s can still be filled throughout.
- **Tests.** `PeersTest.PeersThatKeepAskingLeaveEvenAThinLineFreeForSomeOfEachPairsTurns` models a line of 2 Mbit/s. `ARestNeverFallsInAStallAndAKeylessCrowdTurnsNoRelayAway` bounds the cost. No real line was shaped.
