# Whoever saw an orphan at a term's start cannot cross the restart

Status: fixed

- **Found by** a model, on real nodes. A pinned app could not renew, `checkpoint` failed from its state, and the page checked no later seal.
- **Cause.** The restart's base was sealed by the committee before. Only a plain refresh remembered that one.
- **Fix.** `Client` gives out its checkpoint with that committee, to every caller. The page's checker starts again from the genesis if a restart has passed its saved committee over, which also frees browsers that are already stuck.
- **Tests.** `TheCheckpointOfAStateThatHoldsAnOrphanLeadsOn` and `LookingBackGoesOnFromASavedCommitteeThatWasPassedOver` in `tests/client/restart_test.cc`.
