# On a slow line, mirrors that send junk can use up a whole refresh

Status: open

- **Found by** a model that tested the clients, as the cost of [thinning out hedges](slow-line-hedges-starve-download.md).
- **Cause.** A table's hash can be checked only at its end, so junk behind a true seal looks like the table until then. At 64 kbit/s, three such mirrors beside one honest one that states no size take 578 s, where the honest one alone takes 36.
- **Tried.** [The deadline](busy-sources-hold-a-client-for-minutes.md) ends the wait after four minutes, with its cause. A follower then draws other mirrors and takes longer, but a single run fails. To spot junk early, the committee would have to sign the hashes of each served file's pieces.
- **Tests.** `RefreshTest.OnASlowLineJunkDoesNotUseUpTheDefaultTime`, which is expected to fail.
