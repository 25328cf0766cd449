# What a fault lets in stays in, and what it refuses stays refused

Status: fixed

- **Known from the project's own records.** The history check failed on it with slow disks, power cuts and changes of membership.
- **Cause.** One epoch reversed a relay's record, which moves a charge by 0.7. "Verified last time" was also read from three different fields. That this caused those failures is inferred, since their records are gone.
- **Fix.** `src/audit/record.h` alone reads the standing. Credit and debt wear each other down over up to four epochs. A fault that lasts longer still changes the record.
- **Tests.** `tests/rule2/record_test.cc`, and the `Outage` tests.

The same scenarios later ran under version 2, with no violation. Their times were then judged under both versions, as recorded and [with the faults mended](campaigns-fail-by-chance.md).
These are new runs, so they show that a cause is possible, and not that it was the one.

| Failure of the last check | In the new run | Cause |
|---|---|---|
| `liars-slow_disks`: seven relays `contested` from epoch 11 | Version 1 loses ten in epoch 11 that three mended twins keep. Version 2 loses none. | Version 1's record |
| `third-power_cuts`: epoch 27 verified fewer, and three liars more | Version 1 loses eight in epoch 26, and version 2 one. The world has a bad hour in epoch 25, after which a run with no fault also verifies 57 to 61 of 80, for 73 or 74. | That hour, which runs meet at different points, and version 1's record. The liars did not come back. |
| `liars-membership`: four liars got in and stayed | In a later run both versions let liar 129 in, in the same epoch 11, and keep it. | [Its town's only witness changed address](absent-witness-hands-its-town-to-a-stray.md). |
| 9,000 relays: 1.10% accepted in an epoch with a fault | In `fifty-outages`, version 1 accepts 0.5% before the partitions, 2.4% and 2.1% in a lopsided and a one-way one, and 0.9% ever after. Version 2 accepts at most 0.15%. | Version 1 lets liars in during a partition, and keeps some. Which claims got in then cannot be found out, since that record is gone. |
