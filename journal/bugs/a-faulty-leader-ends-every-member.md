# One faulty leader made every member exit

Status: fixed

- **Found by** a model that tested the core with a seat's key. Six honest nodes of seven exited with `map::at`, and again at each start, so the epoch stayed open.
- **Cause.** The leader offered a piece that its block did not have, over a link that the member had first spared as one of few holders. `PieceFetch::ask_proposer` asked for whatever was offered, and looked up its size. That ran in a later step than the message, outside the guard around messages.
- **Fix.** A member asks only for pieces that it lacks. [Later steps are now guarded too](../containing-peers.md), and a warning names the peer that is dropped.
- **Tests.** `FaultyPeer.ALeaderThatOffersAPieceWhichItsBlockLacksIsNotAskedForIt`, `FaultyPeer.ASeatIsNamedWhenItIsDropped…` and `LaterFailure`.
