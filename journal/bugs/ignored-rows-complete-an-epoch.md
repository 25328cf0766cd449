# Rows that `judge` said it ignored turned an incomplete epoch into a verdict

Status: fixed

- **Found by** a model that tested the clients. A mesh's diagonal made 277 hosts without reports `offline`, and 11 `rejected`.
- **Cause.** Any row, ignored or not, marked its host as having reported, which made all its other pairs silent.
- **Fix.** Only a scheduled row does.
- **Tests.** `Study.IgnoresAndCountsTheDiagonalOfAMesh` and `Study.AMissingRowMeansNoAnswerOnlyFromARelayThatReported`. Both had asserted the old behaviour, against the manual.
