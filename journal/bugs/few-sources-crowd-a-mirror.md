# A few dozen addresses could keep all clients from a mirror

Status: fixed

- **Known from** the project's own records ([http.md](../http.md)). Forty addresses that never stopped downloading made it answer 503 to all. Reading the code for the same mistake showed that 32 addresses could also hold all 1,024 connections.
- **Cause.** Every address had the same claim to the line and to a connection, whatever it had or held already.
- **Fix.** Addresses that have lately had over 1 MiB share four turns, or 0.1 s of the queue. When all connections are taken, a newcomer displaces one of the address that has most.
- **Cost.** On a busy mirror, clients behind one shared address wait behind others. Forty new addresses still crowd a default mirror for their first minute. It takes about 1,000 to hold every connection, and 4,000 to fill the line for good.
- **Tests.** `HttpServerTest.ServesAnUpdateBesideFortyAddressesThatNeverStop` and `MakesRoomWhenAFewAddressesHoldEveryConnection`, on real sockets, both fail without the fix. The first replaces an expected failure that only booked turns.
