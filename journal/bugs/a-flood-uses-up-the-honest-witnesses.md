# One colluding witness beside 20 honest ones verified 60 far newcomers

Status: fixed

- **Found by a model.** Of 1,342 newcomers in Frankfurt who claimed Reykjavik, 64 were verified.
- **Cause.** A witness serves 100 picks, so each newcomer met about one witness of the town. For some that was the colluder.
- **Fix.** A newcomer that has met under seven neighbours, and under half of its town's, needs the vote of other towns. Newcomers who have had votes pick their witnesses before the rest.
- **Cost.** An honest newcomer in a flooded remote town is verified an epoch or more later.
- **Test.** `FaultsAdmitNobody.ThatAFloodCausesByUsingUpTheWitnesses`
