# Refused liars keep a town shut for good

Status: open
Known issue: A town with one honest witness is never verified, nor are its joiners | Far founders claim it too, however late they are | Flood.OfLateSquattersLeavesATownToItsOnlyWitnessForGood

- **Found by** a model that replayed the tests of version 2 under version 3. Version 2 [had mended it](contradicted-squatters-are-never-dismissed.md).
- **Cause.** The honest witness is a stray, with nobody believed to vote for it. And the liars are dismissed only once their town has a verified seat.
- **Tests.** `Flood.OfLateSquattersLeavesATownToItsOnlyWitnessForGood`.
