# `watch` joins one verdict's epoch with the next one's reason

Status: fixed

- **Found by** the outside check.
- **Cause.** A change that waited took the later reason and kept its epoch. The text dated all relays with one reason by the earliest.
- **Mended.** Each finding is dated by a verdict that has it (`WatcherTest.AMessageAboutTwoVerdictsDatesEachFindingByOneThatHasIt`).
