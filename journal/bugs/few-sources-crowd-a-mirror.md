# A few dozen addresses could keep all clients from a mirror

Status: fixed

- **Known from** the project's own records ([http.md](../http.md)). Forty addresses that never stopped downloading made it answer 503 to all. Reading the code for the same mistake showed that 32 addresses could also hold all 1,024 connections.
- **Cause.** Every address had the same claim to the line and to a connection, whatever it had or held already.
- **Mended in part, in 0.3.0.** Addresses that had lately had over 1 MiB shared four turns, so forty new ones still crowded a default mirror for their first minute. When all connections are taken, a newcomer displaces one of the address that has most.
- **Fix.** With [lanes](../mirror-admission.md), those who ask for larger files never meet a client's refresh.
- **Limit.** A new address that asks for what a client asks for is a client, for all that a mirror can know. It leaves the first lane after 64 KiB. [guarantees.md](../../docs/guarantees.md#limits) states this.
- **Tests.** `SharedLine.ServesEveryUpdateBesideNewAddressesThatKeepAskingForLargerFiles` and `HttpServerTest.MakesRoomWhenAFewAddressesHoldEveryConnection`. `SharedLine.NewAddressesKeepOutTheirLikeOnlyUntilTheyHaveTakenMore` shows the limit.
