# A directory that was short for one close seated dead relays ahead of live ones

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** [The mend of the pool](swapped-ids-stay-in-the-pool.md) topped it up with listed relays first, however long they had been dead.
- **Fix.** It is topped up by latest report alone.
- **Test.** `Committee.AShortDirectorySeatsNoDeadRelayAheadOfALiveOne`.
