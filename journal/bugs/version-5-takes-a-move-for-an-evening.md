# Under version 5, a home line that moves away passes for a slow evening

Status: fixed

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked.md). 100 colluders ran truthfully as lines of 9 to 14 ms. Then they moved over 1,000 km, and copied lines of 16 to 24 ms. 24% were verified in the next epoch, and 2% in the fifth. Version 4 verifies about 20% throughout.
- **Cause.** A proof lasts for six epochs, and an honest line that slows down gives the same times.
- **Tried.** Training on this kind, which took it from 92% and 73%.
- **Mended** by [the refit](../rule-5-refit.md), whose weights refuse them. The proof still cannot tell a move from a line of up to 30 ms, so other weights could reopen this.
- **Test.** `Adversary.HomeLinesThatMoveAwayAreRefusedAtOnce`.
