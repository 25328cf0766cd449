# `--not-in` drops every relay that only its own town vouches for

Status: open

- **It came with** [the mend for lists that omitted the true country](countries-can-omit-the-true-one.md), which was the worse fault.
- **Cause.** Such a relay's `countries` is empty, which rules out none. For Iceland the times really leave Britain and Germany possible, but they do rule out Asia and America.
- **Tried.** Listing what far witnesses leave possible gave over 60 countries that differed from row to row. By reading, it is not safe either: colluders in small towns can be over 30% of those witnesses, and a relay's ten strangers are too few to decide.
- **Test.** `Locate.RulesOutFarCountriesForARemoteTown`
