# Many joiners beside few witnesses get no partners

Status: open
Known issue: Honest joiners stay unverified for some epochs | They are many times all the witnesses of the network | Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses

- **Known from the project's own records.** Of 200 who joined four founders, 102 to 153 were verified.
- **Cause.** A witness takes at most 160 partners.
- **Tried.** Giving every joiner two thirds of its nearest picks first, and the rest if there is room. The test's town then has all 204 verified, not 158. But some joiners lose their honest witnesses: with one colluder beside two or four honest ones, 6 of 400 far joiners were verified, and none are today. It was not kept. The wait eases as joiners become witnesses.
- **Tests.** `Limits.ManyJoinersBesideFewWitnesses`.

## Under version 3

The above is about version 2, whose tests are gone.
It is worse: 17 of the 200 are verified at first, since a witness that is drawn twice for one joiner uses up two places. `Newcomers.AreVerifiedThoughTheyAreFiftyTimesTheWitnesses` shows it.
