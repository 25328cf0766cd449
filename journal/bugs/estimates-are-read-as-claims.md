# A verdict given as a roster had its estimates read as claims

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** Both have columns named `lat` and `lon`, and the error about the missing `country` invited the user to rename one.
- **Fix.** Every command reads claims through `read_claims_csv`, which prefers the `claimed_` columns and refuses a verdict that lacks them.
- **Test.** `Study.AVerdictsEstimatesAreNotTakenForClaims`.
