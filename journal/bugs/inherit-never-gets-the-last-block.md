# `inherit` told every operator to wait for a block that only departed members held

Status: fixed

- **Found by** a model that tested the operator's tools.
- **Cause.** The block was in a published folder, and on no node of the new network. Nothing said that such a folder can be inherited.
- **Fix.** The refusal and the manual now say so. That also saves the last epochs. The refusal stays: without that block, nothing shows which log the genesis continues.
  That alone left every old epoch stranded if those folders were lost. So `relaunch` now writes the block beside the genesis, and `inherit --ending` takes it. If no folder has the block, `relaunch` says so while more can still be collected.
- **Cost.** One more file to publish.
- **Tests.** `faults.relaunch.a_departed_members_folder_supplies_the_last_block` and `the_old_epochs_are_handed_on_though_every_folder_with_the_last_block_is_gone`.
