# One peer's trickle holds up a block for as long as it likes

Status: fixed

- **Found by** a model that read the fetching of [pieces](../../docs/protocol.md#how-a-block-travels), before any release had it.
- **Cause.** A liar gave tags for 500 made-up pieces. Honest peers' answers did not fit those, and counted as their failures, so only the liar was asked again. It sent one piece at a time, each a little later, and the node's patience grew with it. Every piece also put off the request for other tags.
  True pieces did as well against an honest peer that had once been busy, or that runs 0.3.0: 24 of them took 29 s.
- **Fix.** A piece that fits no tags is nobody's failure. New tags are due at a fixed time, whatever comes meanwhile. The pieces that most peers' tags name are asked for first. And [open rounds](false-offers-fail-every-view.md) reach the peers that have failed.
- **False pages of a state** cost a bounded time, and were left as they are. With 9,000 relays, three liars among ten nodes and a line of 10 Mbit/s, 14 newcomers caught up in 2.5 to 12.5 s, for 3 to 4.3 s without liars. By reading, a liar that times its pages best holds a node for 20 s, where 0.3.0 gave it 2 s.
- **Tests.** `BlockFetchTest.IsNotHeldUpByATrickleOfPiecesThatFitFalseTags` and `BlockFetchTest.TurnsFromATrickle*`. The sweep plays the trick as `trickle`.
