# A node that followed a record which was then passed over serves no handovers

Status: fixed

- **Found by** a model, on real nodes. `/v1/handovers` stayed a 404 there, and an archive lacked the base's verdict.
- **Cause.** The node never learnt the committee after a base that ended a term. The line does not need it, but the route counted it. The archive's search for missing verdicts never went back. And `skipped_by` named whichever proof the node had.
- **Fix.** The route demands only the handovers of the line, and `OrphanSearch` fetches the other. Storing an epoch without its verdict sets that search back. `skipped_by` is where the line went on.
- **Tests.** `Restart.ThatIsPassedOverCostsANodeNoHandoverAndAnArchiveNoVerdict` in `tests/lab_sim/restart_test.cc`. `HandoversAreServedWithoutTheOneThatLeadsOnlyToAnOrphan` and `AGapIsNamedAlikeWhicheverProofTheNodeHas` in `tests/node/restarted_log_test.cc`.
