# A faulty leader made a member of seven relays hold 640 MB

Status: fixed

- **Found by** a model that tested the core with a seat's key. The leader proposed a header that claimed 249,984 relays while the epoch was open, and sent pieces of 1 MB.
- **Cause.** The bound on a fetch came from the leader's own header. It was for each of four guides, and pieces with a true path outlived their guide, so with a true count of relays they had no bound at all. Lists that came ahead of an outline were added up too.
- **Fix.** A proposal whose header does not fit the epoch is invalid before any piece is asked for. A fetch holds at most two of the largest valid block, and a proposal whose proven pieces outweigh one is invalid. None is fetched until the member has closed the epoch, or holds f + 1 lists.
- **Cost.** A member whose clock is slow fetches a proposal only once those lists have come. Members send them ahead of it.
- **Tests.** In `FaultyPeer`: `NothingIsFetchedUnderAHeaderThatDoesNotFitTheEpoch`, `AFetchEndsOnceItsPiecesOutweighAnyValidBlock` and `NoProposalIsFetchedUntilAnHonestSeatHasListed`. Also `BlockFetchTest.AllGuidesTogetherHoldNoMoreThanTheLargestBlock`.
