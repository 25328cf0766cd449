# Copies of one true handover kept a node busy while it caught up

Status: fixed

- **Found by** a model that went through every message of the peers.
- **Cause.** A node that is catching up after a restart takes the handover of the base's term, though it does not follow it. It checked and stored that again for each copy that a peer sent, on the thread that votes.
- **Fix.** It takes that handover once.
- **Tests.** `StateSyncTest.TheHandoverOfARestartsBaseIsCheckedAndStoredOnce…`.
