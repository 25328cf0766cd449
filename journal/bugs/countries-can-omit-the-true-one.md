# countries and radius_km can leave out the true place

Status: open as part of [another](version-5-verifies-alike-worlds.md)

This was filed as a limit. But two worlds with the same reports show only that one of them is misjudged, and a rule could refuse both. The attempts below were made under older rules.

- **Known from the project's own records.** It was missing for 0.13% of liars, under an older rule.
- **Cause.** They rest on the believed witnesses, and colluders who hold a town are believed.
- **Tried.** Vetoed relays are no longer believed, and the manual now says whose times these are. Placing relays by proven cohorts alone ends the test's case, and moved `calm`, `abroad` and `lone` by 0.1 at most.
  It was not kept: no relay of a remote town would have a useful place or be found `other-country`, and two lying towns are proven anyway. `basis` already tells which relays rest on their own town.
- **Tests.** `Limits.ARelayThatItsFriendsPlaceInTheirTown`.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.ANewcomerThatTheOnlyWitnessesOfATownPlaceThere` gives two worlds with the same reports, and no liar of either is proven. Its `basis` says that only its own town vouches for it.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

Where no other town vouches for a verified relay, `countries` is empty. So `--not-in` no longer offers such relays, which are all those of some remote countries.
We first listed what witnesses over 300 km away leave possible. That gave Reykjavik over 60 countries, which differed from row to row and would have swelled every update.
`radius_km` still rests on its own town, and lying towns that prove each other still get a short list. The test is `RowsPromiseWhatIsKnown.OfLiarsWhoHoldATown`.
