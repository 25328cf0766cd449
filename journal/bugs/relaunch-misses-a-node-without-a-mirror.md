# `relaunch` dropped final epochs that a running node held, if that node was no mirror

Status: fixed

- **Found by** a model that tested the operator's tools, and by another that read the code.
- **Cause.** It asked only over HTTP, so it missed a mirror whose monthly cap was used up too. Of a static mirror it read only the first 32 handovers. It also stepped up from the last complete epoch, so by reading a node that had skipped could hide its newest seal.
- **Fix.** It also asks every node of the roster at its peer port, for the handovers, and for the seal and decision at the epoch that the node says it has reached. A node that answers there is running, so no folder speaks for its keys.
  It reads a static mirror's further pages.
- **Cost.** Up to another minute for each 256 nodes.
- **Tests.** `faults.relaunch.a_node_without_a_mirror_shows_a_later_seal` and `stale_folders_are_refused_wherever_a_later_seal_can_be_had`.
