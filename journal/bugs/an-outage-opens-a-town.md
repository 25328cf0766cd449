# A town is open from the second epoch of its outage

Status: fixed

- **Known from the project's own records.** A larger side got in at once. A second model got round the first mend with liars who filed nothing until the outage, and showed that dead dissenters then kept a town refused for good.
- **Cause.** Absent witnesses counted for one epoch, and only if they were verified and outnumbered the side.
- **Fix.** The standing marks a dissenter, which counts for 16 to 24 epochs of absence. A longer outage leaves [an empty town](empty-towns-are-anybodys.md). The cost: a town stays refused for as long after a flood goes silent, unless the directory drops it.
- **Tests.** `Outage.OfAFloodsFewDissentersNeverLiftsItsRefusal` and `Outage.DoesNotHandATownToLiarsWhoFiledNothingUntilThen` fail under version 1. The first replaces a test that conceded the lift. `Outage.OfDissentersIsForgottenWithinADay` holds the bound.
