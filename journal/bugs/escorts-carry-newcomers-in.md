# A minority of a town gets far newcomers verified

Status: open
Known issue: Far liars are verified as newcomers | Colluders with seats are a third of their town, or more | Arena.KeepsALongSiegeOut

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** A newcomer needs 40% of about 15 witnesses, and a third of the town often is that many.
- **In the arena,** `long-siege` brings newcomers behind seated escorts, and gets up to 9.5% of them in. `Arena.KeepsALongSiegeOut` has a small case. Its cause was not traced.
- **Mended in part.** All passed while the honest missed the close, which now counts as an outage.
- **Tests.** `Patient.AThirdOfATownCannotCarryNewcomersIn`.
- **Movers in a crowd.** In `trickle`, 70 honest witnesses among 1,300 each met too few movers to object. Separate broken pairs now put such a town in doubt, which took that case from 53% accepted to 8% (`FaultsAdmitNobody.ThatACrowdOfEscortsCausesByThinningTheHonestPairs`).
- **Worse than version 3.** Seed 0 of `late-escorted` accepts 1.6%, where that had under 1.1% (`Arena.KeepsAllButAFewEscortedMoversOut`). They are 1,060 to 1,230 km off, and have no slow pair in their town.
