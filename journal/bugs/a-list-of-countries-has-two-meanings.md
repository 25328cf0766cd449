# `history --country` and `?country=` left out territories that `fetch --country` offers

Status: fixed

- **Found by** a model. `US` had Puerto Rico for a client, and not for somebody who looked back.
- **Cause.** The routes compared codes for themselves.
- **Fix.** One type, `CountryList`, says what a list covers, for every command, route and library.
- **Cost.** The counts of epochs that an earlier release indexed [at first still went by the claimed code](old-counts-put-territories-in-the-union.md).
- **Test.** `RoutesTest.AListOfCountriesMeansWhatItDoesToAClient`, `Tallies.LeaveOutThoseWhoClaimAStateInATerritory`, and `Groups.AListsTextMeansTheSameAndHasOneSpelling`.
