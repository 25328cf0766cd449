# Peers' requests for old blocks keep a member reading while it should vote

Status: fixed

- **Found by** a model that reviewed the design, by reading: the store is read for peers on the protocol's thread.
- **Cause.** Each link had its own allowance, so a crowd could have whole blocks read and decoded without end.
- **Fix.** From the close to the seal, a member reads at most 2.4 MB a second for all peers' requests about earlier epochs, after a burst of 48 MB. It shares the ration of [block-requests-spoil-probes](block-requests-spoil-probes.md). Guests' requests also wait behind votes.
- **Not changed.** The reads stay on that thread. On a worker they would hold up the jobs that a vote waits for, and a disk that hangs stops a member's votes anyway, since each is synced.
- **Cost.** During a stall, a node that is behind gets 600 KB a second from each member.
- **Tests.** `Ration.GuestsCannotKeepAMemberReadingOldBlocksWhileItVotes`. It was not shown on real processes.
