# A leader's false outline made members drop honest peers

Status: fixed

- **Found** by a model that tested [the grid](../piece-grid.md) on real nodes, before any release had it. A leader pushed the true header with an outline that left out a piece, and fell silent. A member dropped 16 honest links and named them as liars, and decided after 2.5 s.
- **Cause.** It asked every holder for the tags of the leader's outline. True tags do not fit a false outline, and that counted as their sender's lie.
- **Fix.** Only the peer that sent an outline is asked for its tags. Any other is first asked for its own. A proposal's fetch also begins only with its own leader's outline, and not the next one's.
- **Since then** the grid was taken back, and with it the cause. Its patch has this fix and its test, `ProposedBlockTest.DropsNoHonestHolderForTheOutlineOfALeaderThatThenFallsSilent`.
