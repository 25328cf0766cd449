# IPv6-only nodes that are cut off serve an old verdict as `latest`

Status: fixed

- **Found by** a model, on real nodes. Four nodes with a fifth of the roster and no seat lost the one dual-stack node, and stayed level.
- **Cause.** The sample left out the draws of the other family.
- **Fix.** After the close those count as a no. Before it no seal can exist, so the node's own families are enough. Otherwise every such node would have to call the roll of the seats in every epoch.
- **Cost.** A node that can reach under half of the roster serves `held` from the close until it has the seal.
- **Test.** `CatchingUp.NodesOfASmallAddressFamilyDoNotVouchForEachOther`.
