# IPv6-only liars just outside a town meet no dissent

Status: fixed

- **Found by** a model that tested the verdict. On real nodes, 4 of 4 were verified 35 km from Helsinki.
- **Cause.** Witnesses with no shared family dissented only within one cell of the map.
- **Fix.** Dissent goes by distance, and needs no pair.
- **Tests.** `Dodging.ByAnAddressFamilyJustAcrossATownsBorderGainsNothing`. It fails under version 1, and the script that found it now passes.
