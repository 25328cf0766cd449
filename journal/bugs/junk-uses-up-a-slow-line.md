# On a slow line, mirrors that send junk can use up a whole refresh

Status: fixed

- **Found by** a model that tested the clients, as the cost of [thinning out hedges](slow-line-hedges-starve-download.md).
- **Cause.** A table's hash can be checked only at its end, so junk of the true size looks like the table until its last byte.
- **No order of downloads mends it.** Each such mirror that comes before the first honest one costs a whole file. At 64 kbit/s, four minutes carry six and a half files of 290 KB.
  With 15% of the mirrors, six come first in one draw of 90,000, and with 61% in one of 20. The client's own hedges take a share of the line too, so it fails somewhat sooner.
- **Tried.** Sharing the line [mends endless junk](endless-junk-keeps-the-lead.md) from a few mirrors, and is kept. It does nothing against this kind.
  [The deadline](busy-sources-hold-a-client-for-minutes.md) ends the wait with its cause. A follower then draws other mirrors and takes longer, but a single run fails. To spot junk early, the committee would have to sign the hashes of each served file's pieces, which was not built.
- **Fix.** Since no order helps, the time goes back to the client. A mirror that is passed over moves the deadline by a second for each 1,200 bytes that it sent, whether its file was wrong or broke off.
  That holds only until some mirror has given a valid verdict, and for 16 minutes in all. A mirror that stalls gains nothing. With 48 mirrors, this many liars may now come before the first honest one:

  | Line, kbit/s | 32 | 64 | 128 |
  |---|---|---|---|
  | Before | 8 | 12 | 12 |
  | Now | 24 | 32 | 47 |

  With 61% of the mirrors, over 24 come first in under one draw of 200,000. If the honest mirrors leave out the size, which every node states, it gets past ten at 64 kbit/s, where it got past six.
- **Cost.** Junk on a slow line can make a refresh last 20 minutes, where it failed after four. Twenty liars at 64 kbit/s cost eight.
- **Not built.** A vote among mirrors on the hashes of a file's pieces. Each node's file has its own quorum's signatures, so only the table could be voted on, and the junk would move to the handovers.
- **Tests.** In `RefreshTest`: `OnASlowLineJunkOfTheTrueSizeDoesNotUseUpTheDefaultTime` and `JunkProlongsARefreshOnlyUpToABound`.
