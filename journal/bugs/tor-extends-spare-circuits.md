# Under `--hop middle`, the third of four hops in an onion circuit can be unlisted

Status: fixed

- **Found by** the model that mended [the second hop](onion-circuits-leave-the-middle-list.md), on a private Tor network.
- **Cause.** Tor 0.4.9 keeps spare circuits of three hops, whose last it draws from all routers. When it needs four, it adds a hop to one of those. That can befall a circuit to a service's directory or introduction point, and a service's own circuit to a rendezvous point. A client's circuit to its rendezvous point has three hops, and keeps to the list.
- **Tried.** Each ran on that network.

| Added to the fragment | Result |
|---|---|
| `HSLayer3Nodes` with the list | Spare circuits get four hops, and the unlisted one is the fourth of five. |
| `CircuitsAvailableTimeout 1` | It still happened. |
| `__DisablePredictedCircuits 1` | No hop was unlisted. But Tor's start stayed at 75% until a stream came, which stalls whatever waits for it. |
| For each router, a `NodeFamily` of it and the vanguards | No hop was unlisted in 57 circuits, against one in 48 without it. But a vanguard can then be in no circuit to an exit, so a list of four carried nothing. It also needs a line for every router of the network. |

- **Why no other option helps,** by a reading of Tor's source. `choose_good_exit_server` holds a spare's last hop only to `ExcludeNodes`, which restricts the entry and the exit too.
  `circuit_find_to_cannibalize` heeds only that and families. And only `__DisablePredictedCircuits` stops `circuit_predict_and_launch_new`, which also builds the circuit that ends Tor's start.
  So the manual names that option, for users who wait for no start. A whole mend is for Tor to hold that hop to `MiddleNodes`.
- **Tried again, and undone.** `__DisablePredictedCircuits 1` in the fragment itself (d26f4220). Every middle hop of every circuit was then listed, over 100 onion streams.
  But a model that tested it found that Tor starts its onion services only after its first circuit, so a host that only serves stayed down. A program that waited for Tor's start hung too.
  `fetch` cannot open that first stream, since it knows neither Tor's port nor when Tor starts.
- **Fix.** [The follower](../owned-tor.md) sets `__DisablePredictedCircuits`, and has Tor build its first circuit with `EXTENDCIRCUIT 0`. So Tor ends its start with no stream.
- **Tests.** `faults.tor.no_third_hop_of_an_onion_circuit_leaves_the_middle_list`. `each_hop_keeps_to_its_list_and_a_refusal_carries_nothing` now checks every middle hop.
