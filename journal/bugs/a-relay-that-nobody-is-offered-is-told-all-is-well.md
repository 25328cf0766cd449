# A verified relay that clients were never offered was told that nothing needs doing

Status: fixed

- **Found by** a model that ran a relay on a home line of 3 ms. `fetch --country DE` never listed it, since others had stronger evidence, and `explain`, `status` and `doctor` called all well.
- **Fix.** `Offers` runs the clients' own `Choice` on the table that they download. `explain` says whether the relay is offered, what evidence the others have, and what would help. `status`, `doctor`, `/v1/relays` and the page's data say it too.
  `preview` had compared with the verdict, and now takes the table as well. Exit codes are as before: the choice changes hourly, and no repair is owed.
- **Tests.** `faults.offers.*` holds each of them against `fetch`. `Offers.AreThoseOfTheTableThatClientsDownload` has a relay for which the table and the verdict differ.
