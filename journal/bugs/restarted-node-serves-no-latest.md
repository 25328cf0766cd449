# A node that restarts in a partition serves no `latest`

Status: open
Known issue: a node answers 503 though it holds a valid verdict | it restarts past a close, and reaches neither a quorum nor three current nodes | `CatchingUp.ANodeThatRestartsInAMinorityServesNoLatest`

- **Known** from the project's own records.
- **Cause.** A node calls nothing `latest` until a quorum, or three neighbours, say that they are no further.
- **Mended.** Seats now count by their keys on links in either direction, and through other nodes ([mixed-families-stall](mixed-families-stall.md)). So a node that cannot dial out, or whose neighbours lie, is confirmed as long as a quorum can be reached: `Addresses.ARestartedNodeWithOneLinkLearnsThatItIsLevel`.
- **Left.** In a minority the node cannot tell a stalled network from one that has gone on without it. Serving its verdict would make `latest` wrong in the second case, so it does not. Clients turn to another mirror. By reading, three laggards whose clocks are slow can still confirm an old epoch; that was not run.
