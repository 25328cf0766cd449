# Where a tenth had standing, over half of the honest were contested

Status: open

- **Found by a model.** With 900 founders and 8,100 newcomers, 43% were verified, where version 3 verifies 92%.
- **Cause.** A newcomer that [met few neighbours](a-flood-uses-up-the-honest-witnesses.md) needed the vote of other towns. With so few witnesses, the schedule gave it no partner there.
- **Mended in part.** Most of a flood fails, and most of an honest crowd passes. So the neighbours that a newcomer must meet grow with the share of its town's newcomers who fail, up to seven at a third.
- **Left.** That launch now verifies 91% in its first epoch and 95% in its fifth. But 5.7% are still `contested` at first.
- **Cost.** A few liars in a large honest crowd can pass by meeting only their friends, as under version 3.
- **Test.** `Newcomers.AreVerifiedThoughTheyAreMostOfEveryTown`
