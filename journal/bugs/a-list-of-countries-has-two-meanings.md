# `history --country` and `?country=` left out territories that `fetch --country` offers

Status: fixed

- **Found by** a model. `US` had Puerto Rico for a client, and not for somebody who looked back.
- **Cause.** The routes compared codes for themselves.
- **Fix.** One type, `CountryList`, says what a list covers, for every command, route and library.
- **Cost.** Counts and alarms are filed by the claimed code alone. So there, `@eu` still counts a relay in Greenland that claims Denmark.
- **Test.** `RoutesTest.AListOfCountriesMeansWhatItDoesToAClient`, and `Groups.AListsTextMeansTheSameAndHasOneSpelling`.
