# On a slow line, mirrors that send junk can use up a whole refresh

Status: open

- **Found by** a model that tested the clients, as the cost of [thinning out hedges](slow-line-hedges-starve-download.md).
- **Cause.** A table's hash can be checked only at its end, so junk of the true size looks like the table until its last byte.
- **No order of downloads mends it.** Each such mirror that comes before the first honest one costs a whole file. At 64 kbit/s, four minutes carry six and a half files of 290 KB.
  With 15% of the mirrors, six come first in one draw of 90,000, and with 61% in one of 20. The client's own hedges take a share of the line too, so it fails somewhat sooner.
- **Tried.** Sharing the line [mends endless junk](endless-junk-keeps-the-lead.md) from a few mirrors, and is kept. It does nothing against this kind.
  [The deadline](busy-sources-hold-a-client-for-minutes.md) ends the wait with its cause. A follower then draws other mirrors and takes longer, but a single run fails. To spot junk early, the committee would have to sign the hashes of each served file's pieces, which was not built.
- **Tests.** `RefreshTest.OnASlowLineJunkOfTheTrueSizeDoesNotUseUpTheDefaultTime`, which is expected to fail.
