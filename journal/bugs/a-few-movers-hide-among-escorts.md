# A few movers hide among many escorts

Status: open
Known issue: Liars stay verified after they move away | They are a few of many colluders in one town | Patient.AFewMoversCannotHideAmongManyEscorts

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** No honest witness meets enough of them to object to the group, and a steady relay is never judged alone. This is the arena's `sprinkled`.
- **Tests.** `Patient.AFewMoversCannotHideAmongManyEscorts`.
