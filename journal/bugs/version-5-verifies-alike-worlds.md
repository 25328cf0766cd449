# Under version 5, an attack that looks like an honest world is often verified

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** Each of these attacks has an honest twin with the same reports, so every rule is wrong in one of the two. Verifying is a choice, which the fit makes by how often it has met each.
- **Tried.** Nothing. Version 4 refuses in some of these pairs, and verifies in [others](alike-worlds-are-judged-unsafely.md).
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
