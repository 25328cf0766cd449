# A lost node that recovers at a new address is never taken for a member

Status: fixed

- **Found by** a model that tested the core. All nodes were linked and caught up, and stayed at view 0.
- **Cause.** A link proved a key only in its greeting, when this node was at epoch 0 and had none.
- **Fix.** A node proves its keys again on every link when they change. It dials a node of an older release afresh, up to a minute later.
- **Tests.** `PeersTest.ANodeThatComesToHoldASeatProvesItOnTheLinksThatItHas`. The script that found it passes.
