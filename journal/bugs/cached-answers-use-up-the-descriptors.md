# Cached answers used up the descriptors for good

Status: fixed

- **Found by** a model that tested real nodes. Under a limit of 512, an idle node held them all. By reading, a full disk also made each large answer fail, and be made again.
- **Cause.** Each cached answer of 64 KiB or more had to have a file, and only bytes were bounded.
- **Fix.** Only the few current answers keep a descriptor. An answer that gets no file stays in memory.
- **Cost.** Old answers are copied to the socket.
- **Tests.** `RenderCacheTest.OldResponsesHoldNoDescriptors` and `ALargeResponseIsServedAndKeptThoughTheDiskTakesNoFile`
