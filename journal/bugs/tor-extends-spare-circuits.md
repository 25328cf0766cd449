# Under `--hop middle`, the third of four hops in an onion circuit can be unlisted

Status: open

- **Found by** the model that mended [the second hop](onion-circuits-leave-the-middle-list.md), on a private Tor network.
- **Cause.** Tor 0.4.9 keeps spare circuits of three hops, whose last it draws from all routers. When it needs four, it adds a hop to one of those. That can befall a circuit to a service's directory or introduction point, and a service's own circuit to a rendezvous point. A client's circuit to its rendezvous point has three hops, and keeps to the list.
- **Tried.** Each ran on that network.

| Added to the fragment | Result |
|---|---|
| `HSLayer3Nodes` with the list | Spare circuits get four hops, and the unlisted one is the fourth of five. |
| `CircuitsAvailableTimeout 1` | It still happened. |
| `__DisablePredictedCircuits 1` | No hop was unlisted. But Tor's start stayed at 75% until a stream came, which stalls whatever waits for it. |

- `ExcludeNodes` with all other routers was not tried, since it restricts the entry and the exit too.
- **Tests.** `faults.tor.no_third_hop_of_an_onion_circuit_leaves_the_middle_list`, which is expected to fail.
