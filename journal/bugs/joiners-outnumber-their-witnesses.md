# Many joiners beside few witnesses get no partners

Status: open
Known issue: Honest joiners stay unverified for some epochs | They are over 30 times the witnesses near them | Limits.ManyJoinersBesideFewWitnesses

- **Known from the project's own records.** Of 200 who joined four founders, 102 to 153 were verified.
- **Cause.** A witness takes at most 160 partners.
- **Tried.** Nothing was tried. It eases as joiners become witnesses, and fewer partners for each would let a lucky few decide.
- **Tests.** `Limits.ManyJoinersBesideFewWitnesses`.
