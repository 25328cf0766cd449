# IPv6-only nodes that are cut off serve an old verdict as `latest`

Status: fixed

- **Found by** a model, on real nodes. Four nodes with a fifth of the roster and no seat lost the one dual-stack node, and stayed level.
- **Cause.** The sample left out the draws of the other family.
- **Fix.** After the close those count as a no. Before it no seal can exist, so the node's own families are enough. Otherwise every such node would have to call the roll of the seats in every epoch.
- **Cost.** A node that can reach under half of the roster is level for at most 25 s after the close, whether it is cut off or the seal is slow. At first it had no such time, and a model found that it then withdrew `latest` at every close.
- **Test.** `CatchingUp.NodesOfASmallAddressFamilyDoNotVouchForEachOther`.
