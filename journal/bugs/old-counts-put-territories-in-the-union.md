# Counts that an earlier release indexed put territories in `@eu`

Status: open

- **Found by** a model, as it gave [a list of countries one meaning](a-list-of-countries-has-two-meanings.md).
- **What happens.** `history epochs --country @eu` counts a relay in Greenland that claims Denmark, for epochs that release 0.5.0 or an earlier one indexed. `fetch` leaves it out, and so do the counts of later epochs.
- **Cause.** Those releases filed their counts by the claimed code alone, and a node does not count an epoch again.
- **Not yet tried.** The index has each relay's claim, so a node could count its old volumes again once after the upgrade.
- **Test.** `Tallies.ThatAnEarlierReleaseFiledLeaveOutTerritoriesToo`.
