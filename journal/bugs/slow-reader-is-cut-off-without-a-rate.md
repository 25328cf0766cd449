# A slow reader that no rate applied to was still cut off

Status: fixed

- **Found by** a model that tested the mend for [slow lines](second-mirror-fails-a-slow-line.md), with a client on loopback, as through a tunnel.
- **Cause.** The kernel took megabytes at once, so the node saw no progress for minutes.
- **Fix.** The kernel holds at most 128 KiB that is unsent.
- **Cost.** One more system call for each such connection, and more wake-ups in a large download.
- **Tests.** `HttpServerTest.KeepsAClientOnASlowLineForAsLongAsItReads` now reads slowly enough to fail without the fix.
