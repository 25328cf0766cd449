# `fetch --country HK` said that no other country remained possible, when China did

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** The summary left a territory's state out of the other countries.
- **Fix.** It names it, as the ranking and `--not-in` already counted it.
- **Test.** `Choice.ATerritorysAssuranceNamesItsState`.
