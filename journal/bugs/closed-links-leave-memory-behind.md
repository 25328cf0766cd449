# Strangers' links could fill a node's memory

Status: fixed

- **Found by** a model that went through every message of the peers. In tests, a thousand strangers that each named 256 restarts near the close left 2 MB behind, and one seat that pushed 50 tables left 26 MB.
- **Cause.** What was kept for a link was cleared only when its turn came. A key that had let the node down was remembered for the epoch, though keys are free to make. A leader could also leave an outline of 190 KB on each of its links, and any link 98 KB of unchecked keys.
- **Fix.** Each such table forgets the closed links before it grows. Unchecked tables may take 4 MB in all. Only a known key is remembered, a leader has one pushed outline, and a link proves no more keys than a committee can have.
- **Tests.** `FaultyPeer.WhatLinksSayOfRestartsEndsWithThem`, `FaultyPeer.PushedTablesDoNotPileUp…` and `PeersTest.OnlyAKnownKeyIsRememberedToHaveLetTheNodeDown`.
