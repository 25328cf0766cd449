# Old disks ended a pause for two epochs, and the log then stopped for good

Status: fixed

- **Found** on real nodes by a model that wrote none of the pledges.
- **How it showed.** Three quarters of the relays, none with a seat, started on empty disks, and the log waited for pledges. They went back to their old disks, and wiped the spares. Two epochs were sealed, and the third waited for ever.
- **Cause.** The stalled epoch's block named the tickets that the spares had drawn. A key without a seat has no rank with which to reclaim its own, so nobody could pledge for that state.
- **Fix.** If those that have pledged or reported are too few for a gate without such keys, members list no new store's ticket for them. Before version 6 they list no report either, since old disks on release 0.5.0 would take themselves for images.
- **Cost.** A new disk that stays gets its ticket one epoch later, and before version 6 its report of that one epoch is refused.
- **The first fix** went by whether the member had itself waited 8 s for pledges. So it failed if the members had been down, or the old disks came back just before the close. The test now needs no memory.
- **Tests.** `LostDisksWithoutSeats.ThatComeBackInPlaceOfTheirSparesEndThePauseForGood` and `LostDisks.ThatComeBackUnseenInPlaceOfTheirSparesKeepTheirTickets`.
