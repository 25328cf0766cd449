# One IPv6 /48 shut every client out with idle connections

Status: fixed

- **Found by** a model that tested real nodes. It held 1,024, one from each /64.
- **Cause.** Connections counted by /64, and only an address with several was displaced.
- **Fix.** The server derives one client address when it accepts a connection, and all budgets count by it. A client's first connection always displaces the stillest of those who have most. A client at its bound displaces an idle one of its own.
- **Cost.** The users of one /48 share 32 connections.
- **Tests.** `HttpServerTest.ANewcomerDisplacesTheStillestWhenEachClientHasOneConnection` and the two after it
