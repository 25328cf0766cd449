# Large downloads that came together after small ones were all admitted

Status: fixed

- **Found by** a model that tried to break the mends of the clients. Sixty addresses kept all updates out for 95 s.
- **Cause.** [The bound on large downloads](small-file-first-queues-without-bound.md) counted a source only once it had had 1 MiB, and a connection's second file skips the check for a crowd.
- **Fix.** A file of over 1 MiB takes heavy turns from its start. So it counts against the bound at once, and however many get in, they book four turns.
- **Cost.** A large file's first mebibyte may be half as fast. A burst of smaller files [still makes a crowd](few-sources-crowd-a-mirror.md).
- **Tests.** `HttpServerTest.RefusesSomeOfABurstOfLargeFilesAfterSmallOnes` and `ServesAnUpdateBesideABurstOfLargeFilesAfterSmallOnes` fail without the fix. Two other tests got their 10 and 40 heavy sources under way through this gap. Those now ask for files of exactly 1 MiB, and the tests demand what they did.
