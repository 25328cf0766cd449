# Newcomers on one machine walk 2,000 km through empty country

Status: fixed

- **Found by** a model that tested the verdict. 20 in Frankfurt were verified in Moscow by epoch 36.
- **Cause.** Each new witness counted as exactly at its claim, and vouched for the next.
- **Fix.** A town's first witness must be surrounded by the witnesses who proved it, so the land that they span cannot grow. The cost: an honest newcomer at the edge is verified, but never becomes a witness.
- **Tests.** `Newcomers.OnOneMachineCannotVouchForEachOtherFromTownToTown`. It fails under version 1, and the script that found it now passes.
