# A busy spell over a node's extra turns voided its whole report

Status: fixed

- **Found by** a model that read the change.
- **Cause.** Extra turns counted towards starving, and can be 32 of 44 in the last seventh of the probing.
- **Fix.** They do not count.
- **Cost.** None.
- **Tests.** `Asker.IsNotStarvedByABusySpellThatCoversItsExtraTurns`.
