# Large downloads that come together after small ones are all admitted

Status: open
Known issue: A mirror refuses updates for a minute or two, and clients must go to another | Dozens of new addresses ask at once for a large file, each after a small one | `HttpServerTest.RefusesSomeOfABurstOfLargeFilesAfterSmallOnes`

- **Found by** a model that tried to break the mends of the clients. Sixty addresses kept all updates out for 95 s.
- **Cause.** [The bound on large downloads](small-file-first-queues-without-bound.md) counts a source only once it has had 1 MiB, and a connection's second file skips the check for a crowd.
- **Not tried.** Applying that check to every file over 1 MiB. `ServesAnUpdateBesideFortyAddressesThatNeverStop` gets its forty under way through this gap, and would need another set-up.
