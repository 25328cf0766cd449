# Members that had all moved sealed blocks without any report

Status: fixed

- **Found by** a model that tested the operator's tools, in 7 of 7 runs.
- **Cause.** Members dialled each other at the directory's addresses, but reports and enrolments flow to neighbours, which were dialled only at the roster's.
- **Fix.** A neighbour that cannot be reached is also tried where the directory has it, and so are the members that a node turns to when its reports do not spread.
- **Tests.** `Addresses.NodesThatAllMoveBeforeTheCloseHaveTheirReportsSaved`. The script that found it passes.
