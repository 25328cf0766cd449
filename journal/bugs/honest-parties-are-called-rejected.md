# An honest party to a dispute, or a slow home, is called rejected

Status: fixed

- **Known from the project's own records.** Whole cities were `rejected` with no attacker, and five liars turned slow homes from `unverified` to `rejected`.
- **Cause.** Any accepted witness could contradict, and a relay's line came from disbelieved witnesses too.
- **Fix.** Only proven cohorts contradict a cohort's member, and the line comes from the believed. A stray can still be [slandered by its town](colluders-get-towns-refused.md), and a badly routed town rejected by proven ones. The cost: such contested liars are never dismissed.
- **Tests.** The other two `Rejected` tests. Both fail under version 1.
