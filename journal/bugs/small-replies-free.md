# Short replies are never charged, so a link is served without limit

Status: fixed

- **Found by** a model that tested nodes under stress: one guest was served up to 240 MB/s.
- **Cause.** The allowance counted whole milliseconds, and rounded a reply under 2,000 bytes to none.
- **Fix.** It counts microseconds, and every reply costs at least 2,000 bytes, a refusal too.
- **Cost.** A link gets at most 2,000 replies a second.
- **Tests.** `PeersTest.ShortRepliesAreChargedToo`. The script that found it passes.
