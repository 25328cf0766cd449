# Small changes of route were taken for moves

Status: fixed

- **Found by a model.** 5 ms on an uplink refused 487 relays for a day, 4.5 ms on one route a town, and Europe's evening a fifth of the network.
- **Cause.** Any shift of 3.5 ms needed a vote, charged the cohort, and made a rush. Long pairs were allowed less noise than short ones.
- **Fix, in version 4.** Only a shift of 12 ms does the first two, the rush of movers is gone, and noise grows with distance.
- **Test.** `SmallChangesAreNoMove.OfAProvidersUplink`
