# A node's log was stamped 27 s early in time zones that count leap seconds

Status: fixed

- **Found by** a model, with `TZ=right/UTC`.
- **Cause.** spdlog takes its UTC from `gmtime`, which takes off the zone's leap seconds.
- **Fix.** The stamp comes from the same calendar as all other printed times.
- **Test.** `LoggingDeathTest.StampsAreInUtcThoughTheZoneCountsLeapSeconds`.
