# One failed read let a node take an older directory

Status: fixed

- **Found by** a model, by reading, and then shown in a unit test. An older edition undoes bans.
- **Cause.** At a start, a spare that could not be read counted as none.
- **Fix.** It is given up only after eight seconds of failures, as `watch` gives up its record.
- **Test.** `Following.ASpareThatFailsForAMomentStillRefusesAnOlderEdition`.
