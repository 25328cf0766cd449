# `explain` and `preview` give up while a large network closes an epoch

Status: fixed

- **Found by** a model, by reading.
- **Cause.** All nodes refuse at once, for up to 220 s. The commands waited only for a single `--node`, and then for 60 s.
- **Mended.** The first busy node is waited for once the others have failed, and its refusal asks for pauses of 10 s (`PreviewRoute.ALargeNetworksCloseEndsBeforeACommandStopsAsking`, `operator.asking_test`). That was not tried on a real node of that size.
