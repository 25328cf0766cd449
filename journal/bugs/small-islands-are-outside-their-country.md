# Some small islands are outside their country

Status: fixed

- **Known from** the project's own records. Five of 51 were rejected as `outside-country`.
- **Cause.** The pinned map lacks islands that are too small for Natural Earth, have no town of 1,000, and lie over 67 km from their country's other land or nearer to another's.
- **Tried first.** The outlines of `@rapideditor/country-coder` 6.0.0 take in open sea: a liar could move its claim over 250 km toward its host in 50 countries. The zones of `geo-tz` 8.1 end at the territorial sea, but are not countries, and are under a share-alike licence.
- **Fix.** Those zones served only to find the gaps: 184 stretches of some country's waters between 60 S and 72 N that the map does not give to it, most of them reefs and bays. A model then listed 159 islands that it knew to be settled or staffed, in and beyond those stretches. The map lacked 52, and `geo/islands.cc` adds them for rule version 2. The pinned map, and so version 1, is unchanged.
- **Not covered.** Uninhabited rocks, the disputed Spratlys, and any settled island that the list's author did not know. `init` and `doctor` name such a claim before its relay joins.
- **Cost.** Nine more grid points an island that a claim may name.
- **Tests.** `ZoneMap.HasIslandsFarFromOtherLandOrNearerToAnotherCountry`, whose first case was the expected failure, and `LeavesThoseIslandsOutOfThePinnedMap`.
