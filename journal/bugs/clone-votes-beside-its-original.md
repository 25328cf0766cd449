# A clone votes beside an original that it could reach

Status: fixed

- **Found by** a model that checked the proof of [the limit](cloned-node-votes-until-noticed.md) under which this had been filed. That proof needs the original to be out of reach. The usual accident is that both machines are up.
- **Cause.** A node went by signatures that it did not make, and the first of those may be a vote that it has already contradicted.
- **Fix,** under [tickets](../tickets.md). A node that has just caught up calls the roll for its own seats, and votes only 2 s later. Only a second process with the same ticket answers, and no colluder can forge that.
  The caller then suspends those tickets and raises the alarm. It calls four times, and again in the next epoch, for which an image may hold a ticket too. Silence proves nothing, so the limit stays.
- **What failed first.** A peer closed the original's link as soon as the clone dialled with the same key, so no call ever reached it. The older link now stays, as a guest's.
- **Not chosen.** Dialling one's own listed address, which misses a clone that has taken that address over. Letting any holder of the key answer, which would cost a sound node its ticket to one that has none.
- **Tests.** `Tickets.MakeACloneGiveWayToItsRunningOriginal` and `Tickets.AreNotGivenUpToANodeThatHasTheKeyAndNoTicket`.
