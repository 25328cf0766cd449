# One `judge` with another study's roster ended a study for good

Status: fixed

- **Found by** a model that tested the operator's tools. The state forgot all its founders.
- **Cause.** With no witness there is no pair, and an epoch that had all of none counted as complete.
- **Fix.** A study's epoch without a pair is incomplete, and forgets nobody.
- **Cost.** None.
- **Tests.** `tests/study/commands.sh` fails without the fix.
