# `inherit` told every operator to wait for a block that only departed members held

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** The block was in a published folder, and on no node of the new network. Nothing said that such a folder can be inherited.
- **Fix.** The refusal and the manual now say so. That also saves the last epochs. The refusal stays: without that block, nothing shows which log the genesis continues.
- **Cost.** One more step.
- **Tests.** `faults.relaunch.a_departed_members_folder_supplies_the_last_block`.
