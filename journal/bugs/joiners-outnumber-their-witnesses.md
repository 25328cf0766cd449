# Many joiners beside few witnesses get no partners

Status: fixed

- **Known from the project's own records.** Of 200 who joined four founders, 102 to 153 were verified.
- **Cause.** A witness takes at most 160 partners.
- **Tried.** Giving every joiner two thirds of its nearest picks first, and the rest if there is room. The test's town then has all 204 verified, not 158. But some joiners lose their honest witnesses: with one colluder beside two or four honest ones, 6 of 400 far joiners were verified, and none are today. It was not kept. The wait eases as joiners become witnesses.
- **Tests.** `Limits.ManyJoinersBesideFewWitnesses`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. Every relay's first pick now comes before anybody's second, and jurors come last. A launch at which a tenth have a history verifies 89% of the honest, where the draft verified 46%.
Joiners then have few witnesses each, so a colluder among those weighs more. That launch accepted 0.1% of false claims, on three seeds. `Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses` shows it.
