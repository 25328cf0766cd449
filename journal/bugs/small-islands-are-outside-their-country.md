# Some small islands are outside their country

Status: open
Known issue: An honest relay is rejected as `outside-country` | It is on a tiny island that the map lacks | Limits.AnIslandThatTheMapLacks

- **Known from the project's own records.** Five of 51 were rejected as `outside-country`.
- **Cause.** The map lacks them.
- **Tried.** Nothing was tried. The genesis pins the map, so a new one needs a new network.
- **Tests.** `Limits.AnIslandThatTheMapLacks`.
