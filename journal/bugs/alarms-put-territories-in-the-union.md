# Alarms for `@eu` had relays in territories that are not in it

Status: fixed

- **Found by** a model. A relay in Greenland that claims Denmark was in the alarms of `@eu`, though `fetch` leaves it out.
- **Cause.** The routes chose alarms by their country's code, and did not look at the relays' points.
- **Fix.** They keep only the relays whose claims the list covers, and no alarm that has none left.
- **Cost.** One more read for each epoch with such an alarm. If a damaged history has lost an alarm's relays, the alarm is shown whole.
- **Test.** `HistoryRoutes.AnAlarmOfTheUnionLeavesOutThoseWhoClaimAStateInATerritory`.
