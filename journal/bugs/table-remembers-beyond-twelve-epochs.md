# The table's `margin` and `countries` could rest on epochs over 12 ago

Status: fixed

- **Found by** a model that tested the clients. After incomplete epochs, 6 of 20 relays kept a margin that no verdict of the last 12 epochs gave.
- **Cause.** A relay started afresh only if its own epoch of the twelve was complete and verified it. What was stated also outlived a change of claim or key.
- **Fix.** In rule version 2 `expire_stated` clears it from the state before that epoch, whatever then happens, and on a new claim or key.
- **Cost.** It changes the state's hash. `table_of` is unchanged, so old tables are rebuilt as they were.
- **Tests.** `Table.ForgetsAfterTwelveEpochsThoughTheyAreIncomplete`, `Table.ForgetsWhatItStatedOfAnotherClaim`.
