# After a restart, a true block could pass the bound on a fetch

Status: fixed

- **Found by** a model that read the code. A test then showed it with 520 relays and a genesis of four seats: past the bound, the node gave up its guide at every piece, and asked for a new outline.
- **Cause.** The bound on a block counted the genesis's seats, but a restart seats up to 256. Their dealings alone are 700 KB.
- **Fix.** The bound counts the committee that decides the block.
- **Tests.** `FaultyPeer.TheBlockOfARestartsLargeCommitteeIsFetchedInOneGo`.
