# `doctor` passed three nodes that stop at their start

Status: fixed

- **Found by** a model that tested the operator's tools. One had a key twice, one a `checkpoint` that its store contradicts, and one a `stamp` folder of root's.
- **Cause.** Only the running node made those checks.
- **Fix.** `doctor` and `--prepare-only` read the keys as the node does. `doctor` compares the checkpoint with the stored committee, and demands that it can write `stamp`.
- **Cost.** None.
- **Tests.** `faults.health.slips_that_stop_a_node_at_its_start` fails without the fix. The script that found it covers `stamp`.
