# Relays that are dismissed during a fault keep their town refused

Status: open
Known issue: An honest remote town stays `contested` for good | Two or more of its relays are dismissed as too slow just when a fault has used up its credit | Dismissal.OfThreeDuringAFaultDoesNotKeepTheirTownRefused

- **Found by** a model that tested the mend for [a disputed town's return](three-sleepers-erase-a-towns-way-back.md), which caused it. With no attacker, 17 healthy relays were `contested` until the run ended in epoch 90.
- **Cause.** The dismissed stand in against a side without credit, and only one in credit has them forgotten.
- **Not tried.** Counting a side that had credit until it became slow as one in credit. The change stays, since without it three liars could take a country for good.
