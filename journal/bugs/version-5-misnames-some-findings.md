# Under version 5, a few findings say less than they should

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5, which only the lab runs.
- **Cause.** Colluders' reports of answers can keep a dead relay from counting as `offline`, and a refusal by the fitted part can hide that hardly anybody asked. No claim is verified by either. `countries` is as empty for a remote town as [under version 4](not-in-drops-remote-countries.md).
- **Tried.** Nothing.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
