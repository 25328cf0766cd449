# Trailers and chunk extensions passed a request's limits, and `Expect` was not answered

Status: fixed

- **Found by** a model that tested the node from outside, as leads.
- **Cause.** Only the bytes before the body were counted as headers. Nothing sent "100 Continue", so a client that waits for it timed out.
- **Fix.** All of a request but its body counts against the headers' limit, and the interim answer is sent.
- **Tests.** `RequestReaderTest.BoundsTrailersAndChunkExtensions`, `HttpServerTest.AsksForABodyThatIsHeldBack`.
