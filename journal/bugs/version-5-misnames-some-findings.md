# Under version 5, a few findings say less than they should

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** A refused founder stays a witness. `countries` is as empty for a remote town as [under version 4](not-in-drops-remote-countries.md). No claim is verified by either.
- **Tried.** Nothing.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
