# Clients that a crowd had kept out waited up to an hour to ask again

Status: fixed

- **Found by** the model that gave [a refresh its deadline](busy-sources-hold-a-client-for-minutes.md), as the cost of that.
- **Cause.** With a valid verdict in hand, every failed refresh was taken for a stall, in which clients must come seldom.
- **Fix.** If more sources were busy than had nothing new, the next try comes within five minutes. It asks only two mirrors.
- **Result.** After a minute at ten times the capacity (`client_crowd peak --load 13 --minutes 1 --mirrors 7`), the wait at 99% fell from 3,626 to 761 s. The mirrors' lines need 627 s for those bytes.
- **Cost.** A follower whose named mirrors are always busy asks them every few minutes.
- **Tests.** `RefreshTest.ComesBackInMinutesIfACrowdKeptItOutButNotIfTheNetworkHasStalled`.
