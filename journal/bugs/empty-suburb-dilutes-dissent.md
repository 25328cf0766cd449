# Liars in an empty place speak for their disputed side

Status: fixed

- **Found by** a model that attacked the first mends of rule version 2. 140 passed against Reykjavik's 40 honest witnesses, behind 160 who claimed Akureyri.
- **Cause.** A cohort's dissent was a mean over its members.
- **Fix.** A side with twice its allowance is refused apart, unless the cohort's proof answers that. It costs up to 0.5 points of `spread`. Those in the [empty place](empty-towns-are-anybodys.md) still pass.
- **Tests.** `Dodging.ByOutnumberingTheirDisputedSideInAnEmptyPlaceGainsItNothing`. It fails under version 1, and the script that found it now passes.
