# A claim 160 km from the honest is beyond their word

Status: open
Known issue: Far liars are verified | They have standing, and claim a point 100 to 300 km from the nearest honest town | Patient.EscortedMoversGainNothingByAClaimAnHoursDriveFromTheHonest

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** Dissent and objection are heard within a radius, though witnesses beyond it could tell. This is the arena's `aside` and `outlying`.
- **Tests.** `Patient.EscortedMoversGainNothingByAClaimAnHoursDriveFromTheHonest`, `Patient.FoundersGainNothingByAClaimAnHoursDriveFromTheHonest`.
