# A few dozen addresses can keep all clients from a mirror

Status: open
Known issue: A mirror refuses downloads for a minute or more, and clients must go to another | Dozens of new addresses keep downloading from it | `SendTurns.LeaveRoomForAnUpdateBesideFortyNewAddresses`

- **Known from** the project's own records ([http.md](../http.md)). Forty addresses that never stopped downloading made it answer 503 to all. Reading the code for the same mistake showed that 32 addresses could also hold all 1,024 connections.
- **Cause.** Every address had the same claim to the line and to a connection, whatever it had or held already.
- **Mended in part.** Addresses that have lately had over 1 MiB share four turns, or 0.1 s of the queue. When all connections are taken, a newcomer displaces one of the address that has most.
- **Cost.** On a busy mirror, clients behind one shared address wait behind others. Forty new addresses still crowd a default mirror for their first minute, and keep files of over 1 MiB out until each has had [what an export needs](keep-alive-loops-fill-all-eight.md). It takes about 1,000 to hold every connection, and 4,000 to fill the line for good.
- **Tests.** `HttpServerTest.ServesAnUpdateBesideFortyAddressesThatNeverStop` and `MakesRoomWhenAFewAddressesHoldEveryConnection`, on real sockets, both fail without the fix. A model that checked them found that they leave out the first minute, in which nothing tells these addresses from clients, so the expected failure stays.
