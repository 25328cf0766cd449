# Mends of the rule changed version 3 in place

Status: fixed

- **Found by** a model. A rolling upgrade from 6fb40cba to 923ed527 stopped the log for good, and its epochs failed `recompute`. A study went on from a misread state, and refused 15 honest hosts for five epochs.
- **Cause.** Three mends changed verdicts and the stored standing under the same version number. The new standing had the old one's size, so it decoded without an error.
- **Mended.** `src/past/rule3` is the rule of 6fb40cba, and the mends begin version 4. Standing of version 4 starts with its number, and all other standing goes through the older versions' readers.
- **Test.** `Vectors.OfVersion3AreReproduced` has what 6fb40cba prints, of which 923ed527 changes 171 lines. `faults.released` opens stores, an export, a client's state and a study that 6fb40cba wrote. `faults.two_releases` runs both builds through the switch.
- **Cost.** The frozen copy is about 3,000 lines. Every step of the rule takes the types that version 4 changes, so only what is outside them is shared: the draw's form, kept pairs, rivals and locating.
