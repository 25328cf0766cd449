# Counts that an earlier release indexed put territories in `@eu`

Status: fixed

- **Found by** a model, as it gave [a list of countries one meaning](a-list-of-countries-has-two-meanings.md).
- **What happened.** `history epochs --country @eu` counts a relay in Greenland that claims Denmark, for epochs that release 0.5.0 or an earlier one indexed. `fetch` leaves it out, and so do the counts of later epochs.
- **Cause.** Those releases filed their counts by the claimed code alone, and a node does not count an epoch again.
- **Fix.** No such count is filed any more. Every release has filed each relay's claims, so a node counts the territories from those when it is first asked, and keeps the result until that volume grows. So it is also right after a return to an earlier release.
- **Cost.** With 9,000 relays, the first question about a month of `@eu` takes 0.2 s, and later ones 3 ms.
- **Tests.** In `Tallies`: `ThatAnEarlierReleaseFiledLeaveOutTerritoriesToo` and `LeaveOutTerritoriesInEpochsThatComeAfterAQuestion`.
