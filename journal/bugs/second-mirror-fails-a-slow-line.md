# On a slow line, a second mirror made `fetch --diagnostics` fail

Status: fixed

- **Found by** a model that tested the clients. At 80 to 112 kbit/s two downloads shared the line until the nodes cut both. Under 66 kbit/s no node could deliver the full verdict at all.
- **Cause.** Downloads were thinned only while a source was left to ask. And a node gave every response 120 s, though clients allow 15 minutes.
- **Fix.** The last sources are thinned too. A node now drops a client only when it is 120 s behind 2,000 bytes a second.
- **Cost.** A slow reader holds its connection for longer.
- **Tests.** `RefreshTest.OnASlowLineItsLastSourcesDoNotShareItToTheEnd` and `HttpServerTest.KeepsAClientOnASlowLineForAsLongAsItReads` fail without the fix.
