# One node with many addresses counts as twelve keepers, or three neighbours

Status: fixed

- **Found by** a model that reviewed the design, by reading.
- **Cause.** Confirmations of an old epoch, and the neighbours that confirm the open one, were counted by endpoint.
- **Fix.** A node follows its holdings with all its endpoints, and is heard on an epoch only under the first of them that is to keep it. That does not change between epochs or restarts. Neighbours are counted by the session that answered.
- **Cost.** Nodes of b1e7676 confirm nothing to upgraded ones, so these drop no old epoch until enough keepers are upgraded. A node with many addresses is heard more rarely. Counts that b1e7676 had stored are kept as they are.
- **Tests.** `Retention.OneDiskIsOneKeeperHoweverManyAddressesItHas` and `CatchingUp.OneNodeWithManyAddressesIsNotThreeNeighbours`, in the simulator. Neither was shown on real processes.
