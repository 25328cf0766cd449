# A disk that came back after `--recover` voted again with keys that were leaving

Status: fixed

- **Found by** a model that tested the operator's tools, on real nodes. In the middle of a change of keys a data disk did not mount, the node was recovered, and at the next boot the disk was back. With 2 of 6 seats, it forked an epoch.
- **Cause.** A key that has a seat and has left the roster is freed by its node's nonce in any slot. But another node's nonce, report or address held back only the slot's own key. For the same reason, two nodes could both free such a key in one block, through different slots.
- **Fix.** Each of those signs also holds back the node's keys that have no slot. A block does not free them if another node's nonce is in one of the node's slots.
- **Cost.** Such a seat abstains for an epoch more if the block has an earlier nonce of the lost disk, or of the node that a relay was taken from.
- **What is left** is [an old store that reads no such sign](returned-disk-finds-no-sign.md).
- **Tests.** `Quarantine.ADiskThatComesBackAbstainsWithASeatWhoseRelayHasLeft`, `Quarantine.TwoNodesThatShareTheirSlotsDoNotBothFreeASeatWhoseRelayHasLeft`, and the script that found it.
