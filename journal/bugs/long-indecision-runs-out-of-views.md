# An epoch that stays undecided for weeks piles up blocks

Status: fixed

- **Known from** the project's own records, and not run on real nodes. It needs a quorum that talks and decides nothing.
- **Views.** Peers refuse announcements from view 32,768 on, which could come within weeks. A pause before each view now doubles with every 1,024 views, so that takes centuries. It costs a recovery up to 0.2% of the stall's length for each view. `Views.DoNotRunOutWithinACentury` adds up the pauses, and no test runs that many views.
- **Blocks.** Each block voted for was kept, in memory and on disk. A member with over 16 now drops those of views that are nullified and over 16 views old. Such a view finalizes nothing, so no vote's rule changes.
  Colluders may show its notarization later. A leader that lacks the block then passes over the view, which its nullification justifies. The models have too few views to reach this.
- **Cost.** A leader of the last release would insist on that block, and lose its view.
- **Tests.** `Candidates.DoNotPileUpWhileAnEpochStaysUndecided`, `Consensus.KeepsABlockUntilItsViewIsOldAndNullified` and `Consensus.ALeaderPassesOverANotarizedBlockThatWasGivenUp`. A build that keeps blocks for 0 views, and not 16, passed the simulator's seeds 1 to 200.
  `Colluders.WhoKeepAnEpochUndecidedPileUpNoBlocks` runs whole nodes through 100 views.
