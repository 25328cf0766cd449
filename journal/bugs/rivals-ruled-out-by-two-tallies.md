# An explanation rules out every rival of a relay that lost its vote

Status: fixed

- **Found by** a model that tested the verdict. A rejected newcomer was told that all 48 far places were ruled out.
- **Cause.** Each rival took the better of two tallies, where the rule needs one to win them all.
- **Fix.** The explanation uses the one that comes nearest.
- **Tests.** No test is new. That half of the script that found it now passes.
