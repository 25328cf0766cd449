# An epoch that stays undecided for weeks piles up blocks

Status: open
Known issue: An undecided epoch keeps every block, about 3 MB each | A quorum talks for days but decides nothing | Candidates.DoNotPileUpWhileAnEpochStaysUndecided

- **Known from** the project's own records, and not run on real nodes. It needs a quorum that talks and decides nothing.
- **Fixed.** Peers refuse announcements from view 32,768 on, which could come within weeks. A pause before each view now doubles with every 1,024 views, so that takes centuries. It costs a recovery up to 0.2% of the stall's length for each view. `Views.DoNotRunOutWithinACentury` adds up the pauses, and no test runs that many views.
- **Open.** Each block voted for is kept, in memory and abridged on disk. The pause slows that to about 1,000 views each time that the stall doubles in length, and honest leaders with the same pool make the same block.
- **Considered, and not built.** Dropping the block of a nullified view: colluders may hold its notarization, and every later leader would then need a block that nobody has. Taking no new block after some number: colluders could fill each member with different ones. Reading old blocks back from the journal would bound the memory, though not the disk.
- **Test.** `Candidates.DoNotPileUpWhileAnEpochStaysUndecided`, an expected failure.
