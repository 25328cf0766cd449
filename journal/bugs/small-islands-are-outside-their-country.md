# Some small islands are outside their country

Status: open
Known issue: An honest relay is rejected as `outside-country` | It is on a tiny island that the map lacks | Limits.AnIslandThatTheMapLacks

- **Known from the project's own records.** Five of 51 were rejected as `outside-country`.
- **Cause.** The map lacks them.
- **Tried.** Two other sources, which both have all five. The outlines of `@rapideditor/country-coder` 6.0.0 take in open sea: a liar could move its claim over 250 km toward its host in 50 countries, and 1,800 km in the United States. The zones of `geo-tz` 8.1 end at the territorial sea, but are not countries. Both together would do, and were not built: they need a second pinned map, and data under a share-alike licence.
- **Tests.** `Limits.AnIslandThatTheMapLacks`.
