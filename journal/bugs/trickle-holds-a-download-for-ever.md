# One peer's trickle holds up a block for as long as it likes

Status: fixed

- **Found by** a model that read the fetching of [pieces](../../docs/protocol.md#how-a-block-travels), before any release had it.
- **Cause.** A liar gave tags for 500 made-up pieces. Honest peers' answers did not fit those, and counted as their failures, so only the liar was asked again. It sent one piece at a time, each a little later, and the node's patience grew with it. Every piece also put off the request for other tags.
  True pieces did as well against an honest peer that had once been busy, or that runs 0.3.0: 24 of them took 29 s.
- **Fix.** A piece that fits no tags is nobody's failure. New tags are due at a fixed time, whatever comes meanwhile. The pieces that most peers' tags name are asked for first. And [open rounds](false-offers-fail-every-view.md) reach the peers that have failed.
- **Tests.** `BlockFetchTest.IsNotHeldUpByATrickleOfPiecesThatFitFalseTags` and `BlockFetchTest.TurnsFromATrickle*`. The sweep plays the trick as `trickle`.
