# `fetch` said "0 verified" of a country whose relays a filter had removed

Status: fixed

- **Found by** a model that used the manual. Switzerland had 20 verified relays, which `--not-in DE` removed. Nothing said why only 103 of 587 relays were outside the EU and the Five Eyes.
- **Cause.** The count was taken after the filters.
- **Fix.** A choice records which condition removed each row. `fetch` tells, for each country, how many relays claim it, are verified and were chosen, and what each filter removed.
- **Tests.** `faults.choice.the_counts_say_what_was_verified_and_what_removed_it` and `ChoiceTest.CountsWhatEachFilterRemoved`.
