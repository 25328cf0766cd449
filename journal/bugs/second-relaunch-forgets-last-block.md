# A second relaunch continued from a block of zeros

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A network that never decided its epoch 0 was relaunched with 000…0 as its predecessor.

**Cause.** The first state's empty `previous_block` was taken for a block.

**Fix.** With no block, the old genesis's predecessor is kept, or none.

**Tests.** `ASecondRelaunchKeepsThePredecessorOfANetworkWithNoBlock`. The script that found it passes.
