# An epoch that stays undecided for weeks piles up blocks, and runs out of views

Status: open
Known issue: An undecided epoch keeps every block, and runs out of views after weeks | A quorum talks but decides nothing | Views.DoNotRunOutWithinAYear

- **Known from** the project's own records, and not run. It needs a quorum that talks and decides nothing. Each block voted for is kept, about 3 MB, and peers refuse announcements from view 32,768 on.
- **Considered, and not built.** Dropping the block of a nullified view: colluders may hold its notarization, and every later leader would then need a block that nobody has. Taking no new block after some number: colluders could fill each member with different ones. Longer waits: they put the end off to a year, but slow the recovery from every long stall. Honest leaders with the same pool already make the same block.
- **Test.** `Views.DoNotRunOutWithinAYear`, an expected failure that adds up the shortest waits. None shows the pile.
