# A leaver that was cut off left with the only copy of a handover

Status: fixed

- **Found by** a model that tested the core, from an earlier lead. A node with 9 of 13 seats sealed its last epochs alone, showed no seat, and was stopped. The others never got them.
- **Cause.** "No seat" went by the node's own log.
- **Fix.** A relay is `safe to remove` only once the next committee has sealed an epoch. See [leave-before-handover](leave-before-handover.md), also for the cost.
- **Tests.** `Leave.ALeaverThatSealsTheHandoverAloneWaitsUntilTheOthersHaveIt` fails without that condition. The script that found it passes.
