# Under version 5, a fault of the honest can admit liars

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** The liars are then the only voices of the town. Missing witnesses split it only if they are unusually many, which they are not during a wide outage, and slow or mute ones are not missed.
- **Tried.** Training on outages and slow uplinks that begin before, with and after an attack, and on liars who sleep until then.
- **Unasked partners.** An epoch is complete even if the honest leave 71% of their partners unasked, and 6% of lying founders [were then accepted](../rule-5-two-fits.md#a-starved-epoch). A higher bar for completeness was not tried, and this case has no test of its own.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
