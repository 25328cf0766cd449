# A minority of a town gets far newcomers verified

Status: open
Known issue: Far liars are verified as newcomers | Colluders are a third of their town, and the draw is lucky or the honest miss the close | Patient.AThirdOfATownCannotCarryNewcomersIn

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** A newcomer needs 40% of about 15 witnesses, and a third of the town often is that many. Witnesses who answer but have no report count as neither objectors nor missing.
- **Tests.** `Patient.AThirdOfATownCannotCarryNewcomersIn`, `Patient.EscortsCannotCarryNewcomersInWhileTheHonestMissTheClose`.
