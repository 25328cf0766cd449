# Under version 5, a dispute or a fault can cost an honest town its verdicts

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** The proof needs a quick answer to another witness, who must not be in doubt. Beyond that, the fitted part refuses what resembles an attack that it was trained on. Some of these scenarios lose only a relay or two.
- **Tried.** Training on the honest twin of each attack: troubles of single small towns, fleets, and a few liars or slanderers in every lone town.
- **Worse with [two networks](../rule-5-two-fits.md#what-it-costs).** In a made-up study of ten towns with no trusted witness, where 9% of the hosts get no answer from anybody, they verify 154 of 200. Weights `8e2df2fb` verified all.
- **On real nodes under version 6,** 9,000 relays that had lost a quarter missed 95% in two of six epochs, with 94.0% at worst, where the arena gave 95.2%. Whole towns were split in some epochs and not in others, and no liar passed. Nothing was tried.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
