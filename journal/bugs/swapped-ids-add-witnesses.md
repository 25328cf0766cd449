# An operator that swapped ids had more witnesses than listings

Status: fixed

- **Known from** the project's own records. Leaving each id out at one close in five gave a 15% operator 18% of the witnesses, which is enough for an anchor. By reading, swapping two whole sets gave 26% for one epoch.
- **Cause.** A relay without arrears kept its voice for one unlisted close, and one that was listed again had its own back at once. So the witnesses were the union of two directories.
- **Fix.** Under version 2 that grace is withheld when over 0.5% of the roster were just dropped while over 0.5% are listed with arrears. If over 20% were dropped, it was not the colluders, and the grace holds.
  What is left is that 0.5% and one block's joins, which at 9,000 relays is 16.6%.
- **Cost.** A slip that drops between 0.5 and 20% for one close, within four epochs of another, costs those relays their voice for an epoch.
- **Tests.** `Unlisted.AnOperatorThatLeavesOutEachIdAtOneCloseInFiveHasNoMoreWitnessesThanListings`, `Unlisted.AnOperatorThatSwapsTwoSetsNeverHasBothAsWitnesses`.
