# A colluding leader could hold up a roster change

Status: fixed

- **Known from** the project's own records. A colluding leader could leave a change out, so that it waited for the next block.
- **Cause.** Lists named what the directory says, and not the signed request, so a block without it was valid. Naming signed requests was [tried before](../roster-changes.md#what-failed), and let 128 relays block all joins.
- **Mended in version 3.** [Its lists name each request](../version-3.md#roster-changes) by its slot and by what the member's directory says, and a block must hold those that f + 1 name.
- **Until a network switches,** such a block stays valid, and members only withhold their votes from it in the first three views.
- **Tests.** `Membership.ABlockThatLeavesOutAJoinIsInvalid`, and `Membership.ALeaderCannotLeaveOutAJoinThatEveryListNames` with colluders as leaders.
