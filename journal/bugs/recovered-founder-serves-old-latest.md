# A founder that recovers says that it is caught up at epoch 0

Status: fixed

- **Found by** a model that tested the operator's tools. While it replayed, it served each old verdict as `latest`.
- **Cause.** It held a quorum of the first committee, and counted those seats as no further, though it had lost its disk.
- **Fix.** If any of a node's seats may have forgotten, those that say they are no further must, without them, be enough to meet every quorum.
- **Cost.** A node that holds a quorum alone, and has lost its disk, is caught up only on its neighbours' word.
- **Tests.** `CatchingUp.ANodeThatHasLostItsDiskIsNoQuorumForItsOwnEpoch`. The script that found it passes. By reading, several nodes that together held a quorum of an old committee and all lost their disks can still confirm each other.
