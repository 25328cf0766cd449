# Under version 5, a fault of the honest can admit liars

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** The liars are then the only voices of the town. Missing witnesses split it only if they are unusually many, which they are not during a wide outage, and slow or mute ones are not missed.
- **Tried.** Training on outages and slow uplinks that begin before, with and after an attack, and on liars who sleep until then.
- **Unasked partners.** Under version 5 an epoch is complete even if the honest leave 71% of their partners unasked, and 6% of lying founders [were then accepted](../rule-5-two-fits.md#a-starved-epoch). Version 6 needs two fifths asked, which `Completeness.TakesTwoFifthsOfThePartnersAsked` shows. Version 5 accepted none at 55% unasked, and 0.6% at 63%.
- **Tests.** `tests/attacks/version6/known_bugs_test.cc` lists them under this name.
