# A claim 160 km from the honest is beyond their word

Status: open
Known issue: Far liars are verified | They are founders just over 1,000 km away, and claim a point over 100 km from the nearest honest town | Patient.FoundersGainNothingByAClaimAnHoursDriveFromTheHonest

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** Dissent is heard within a radius, though witnesses beyond it could tell. This is the arena's `aside` and `outlying`.
- **Mended in part.** Towns within 300 km now object where the rift is deep, which refuses hosts on another continent.
- **Tests.** `Patient.FoundersGainNothingByAClaimAnHoursDriveFromTheHonest`.
