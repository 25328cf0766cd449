# A time zone that counts leap seconds spoils the directory

Status: fixed

- **Found by** a model. Under `TZ=right/UTC`, `directory` replaced a good edition by one whose signature nobody could check. Printed times and a node's `Date` header were 27 s early.
- **Cause.** Times were printed by `gmtime`, which takes off the zone's leap seconds, and read back by `std::chrono`, which does not.
- **Mended.** They are printed by `std::chrono`'s calendar, except for the stamps of a node's log, which its library makes. `directory` also reads an edition back before it replaces the last.
- **Test.** `faults.defaults.an_edition_is_readable_in_a_zone_that_counts_leap_seconds`.
