# `status` is content for a second after an epoch is incomplete

Status: fixed

- **Found by** the outside check.
- **Cause.** It rounded the delay down to seconds, and wanted more than the deadline.
- **Mended.** The deadline itself counts (`RoutesTest.AnOverdueEpochIsIncompleteUntilItsVerdictComesAndIsThenLate`).
