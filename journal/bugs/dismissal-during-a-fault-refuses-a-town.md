# Relays that are dismissed during a fault keep their town refused

Status: fixed

- **Found by** a model that tested the mend for [a disputed town's return](three-sleepers-erase-a-towns-way-back.md), which caused it. With no attacker, 17 healthy relays were `contested` until the run ended in epoch 90.
- **Cause.** The dismissed stand in against a side without credit, and only one in credit has them forgotten.
- **Not tried.** Counting a side that had credit until it became slow as one in credit. The change stays, since without it three liars could take a country for good.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. The dismissed no longer stand in, and a refusal is remembered only while witnesses of its town are quiet. `LongFault.OfThreeLinesDoesNotKeepTheirTownRefusedAfterAFaultOfItsCable` shows it.
