# What a fault lets in stays in, and what it refuses stays refused

Status: fixed

- **Known from the project's own records.** The history check failed on it with slow disks, power cuts and changes of membership.
- **Cause.** One epoch reversed a relay's record, which moves a charge by 0.7. "Verified last time" was also read from three different fields. That this caused those failures is inferred, since their records are gone.
- **Fix.** `src/audit/record.h` alone reads the standing. Credit and debt wear each other down over up to four epochs. A fault that lasts longer still changes the record. The history check was not run again for this entry.
- **Tests.** `tests/audit/record_test.cc`, and the `Outage` tests.
