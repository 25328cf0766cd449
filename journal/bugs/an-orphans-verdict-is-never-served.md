# Only the replaced committee's nodes served an orphan's verdict

Status: fixed

- **Found by** a model that tested the operators' tools, with a committee that was cut off, replaced, and then came back.
- **What happened.** The other nodes served the orphan's seal and block, but answered 404 for its verdict, its table and `explain`. Clients may have used that table.
- **Cause.** A node stored a fetched orphan without judging it, and only archives judged what they held later.
- **Fix.** Every node judges an orphan that it holds whole, and looks for such orphans at each start.
- **Cost.** One more judging for each restart that leaves an orphan.
- **Test.** `CutOffCommittee.ItsOrphanIsJudgedByEachNodeThatFetchesIt`.
