# A colluding leader can hold up a roster change

Status: open
Known issue: A join, departure or new key waits for a later block | Three views fail, and a colluder leads the next | `Membership.ABlockThatLeavesOutAJoinIsInvalid`

- **Known from** the project's own records. A colluding leader could leave a change out, so that it waited for the next block.
- **Cause.** Lists name what the directory says, and not the signed request, so a block without it is valid. If it were not, f colluders and one honest member could demand a request that no leader can get. Naming requests was [tried before](../roster-changes.md#what-failed), and let 128 relays block all joins.
- **Mended in part.** Such a block stays valid, but in the first three views a member does not vote for it: one that lacks a change which the member held 150 s before the close and the block's lists permit, though it has room or holds a younger change. A notarized block is always taken. Colluders must now lead the fourth view after three have failed.
- **Cost.** Where honest members' queues differ, a decision can take up to three views more, about 14 s.
- **What remains by design.** A block holds 128 changes, oldest first, so a join waits behind those that asked earlier: about 11 epochs if all the colluders did. Two ids that meet in one slot take turns.
- **Test.** `Membership.ALeaderCannotLeaveOutAJoinThatEveryListNames`, with colluders as leaders. A model that tested this mend found that less strict than the expected failure, which therefore stays.
- **Version 3 removes it.** [Its lists name each request](../version-3.md#roster-changes) by its slot and by what the member's directory says, and a block must hold those that f + 1 name. That changes which blocks are valid, so it cannot come sooner.
