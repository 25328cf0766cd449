# A late report got a 404 from a node that had just skipped

Status: fixed

- **Found by** a model, on real nodes. For a moment after a skip, the node answered a late report with "this node does not keep the block", though it was fetching that block. A sender that believed it never got its refusal.
  Nodes that had not skipped said `pending` and then `refused`, in each of 32 tries that began at the close.
- **Cause.** The routes took every missing block for one that had been dropped.
- **Fix.** For an epoch among the node's recent ones, which it [always fetches](a-recent-block-is-given-up-for-good.md), they answer 503.
- **Test.** `RoutesTest.ALateReportIsToBeSentAgainWhileItsRecentBlockIsFetched`.
