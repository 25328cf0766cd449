# countries and radius_km can leave out the true place

Status: open
Known issue: `countries` omits where a liar really is | Its friends are the witnesses of its town | Limits.ARelayThatItsFriendsPlaceInTheirTown

- **Known from the project's own records.** It was missing for 0.13% of liars, under an older rule.
- **Cause.** They rest on the believed witnesses, and colluders who hold a town are believed.
- **Tried.** Vetoed relays are no longer believed, and the manual now says whose times these are. Nothing else was tried.
- **Tests.** `Limits.ARelayThatItsFriendsPlaceInTheirTown`.
