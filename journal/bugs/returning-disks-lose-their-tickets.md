# Old disks that end a pause lose their tickets in that very block

Status: fixed

- **Found by** a model, which wrote the scenario of a take-in for version 3. No release had the fault.
- **How it showed.** More than f seats start on new disks, and the log pauses. `status` advises bringing the old disks back. They seal the epoch, and the next one pauses again.
- **Cause.** The block named the tickets that the new disks had drawn meanwhile. Swapping the disks again only repeated that.
- **Fix.** The store that holds the named ticket [reclaims its seat](../tickets.md#ranks).
- **Tests.** `LostTickets.ThatComeBackWithTheirDisksEndThePauseForGood`, and `TakeIn.ItEndsAStallAtAnyMomentOfTheVotingOnceTheFolderFollows`.
