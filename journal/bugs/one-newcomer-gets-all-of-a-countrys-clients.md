# One newcomer that claimed a point 107 km out of town was all that a client was offered

Status: fixed

- **Found by a model.** On real nodes it was `other-places`, and Reykjavik's twelve founders were `own-town`.
- **Cause.** Those twelve were over 100 km from its claim.
- **Fix.** A town that no other town proves gives nobody that basis.
- **Test.** `RowsPromiseWhatIsKnown.OfAClaimBesideATownThatNobodyElseProves`
