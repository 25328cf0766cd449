# Relays that are dismissed during a fault keep their town refused

Status: open
Known issue: Honest towns stay `contested` for up to a day | A fault or a flood got them refused, and has ended | LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable

- **Found by** a model that tested the mend for [a disputed town's return](three-sleepers-erase-a-towns-way-back.md), which caused it. With no attacker, 17 healthy relays were `contested` until the run ended in epoch 90.
- **Cause.** The dismissed stand in against a side without credit, and only one in credit has them forgotten.
- **Not tried.** Counting a side that had credit until it became slow as one in credit. The change stays, since without it three liars could take a country for good.

## Under version 3

The above is about version 2, whose tests are gone.
The dismissed no longer stand in. But a refusal's dissent is remembered, and fades only over a day, even where its cause is gone. The tests are `LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable`, `Flood.OfFoundersCostsOnlyItsOwnTownAndOnlyWhileItLasts`, `Outage.OfDissentersIsForgottenWithinADay`.
