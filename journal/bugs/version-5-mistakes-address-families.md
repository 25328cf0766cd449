# Under version 5, liars gain by their choice of address family

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5, which only the lab runs.
- **Cause.** A few friends' word can prove an address, and a relay is timed only by those who share a family with it. No training world has two families, so the fitted part knows nothing of either.
- **Tried.** Nothing. The wide generator should draw families next.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
