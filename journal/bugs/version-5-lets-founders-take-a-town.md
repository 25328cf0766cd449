# Under version 5, lying founders can take a town

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** Founders on a far host prove each other. The proof lets a crowd do that while its town has under about five dissenters, or while its friends in empty places around clear or place it. Only the fitted part can then refuse it.
- **Tried.** Training on duels in lone towns, with liars who have no flaw. The dissent of a few honest witnesses gives the same reports as that of a few liars, so a rule can only refuse both, and a fit does that unevenly.
- **In the arena.** `ringed-hub` accepts 92% on seed 9900000, as version 4 does, and `small` 45% on seed 9900001. In `waiting` on seed 3300000, fits close to the shipped one refuse the flood at first, and let it in once the town's honest have gone.
- **Version 6** [lets one plausible dissenter outweigh 30 to 90 keys](../rule-6.md), in a town of up to 170. A larger flood, or one with escorts, is as before.
- **Tried under version 6.** In `bait` on seed 9700000 with bad routes, 268 founders take Miami from 71 honest, since friends in empty towns place them: 80% pass. Ignoring small towns' bearings in a town where a tenth object left 3%.
  But it cost 2.2 points of the honest in `usual`, and let scattered slander refuse whole networks. Using that only to split the town changed nothing.
- **Tests.** `tests/attacks/version6/known_bugs_test.cc` lists them under this name.
