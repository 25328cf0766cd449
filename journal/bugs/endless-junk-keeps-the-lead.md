# One mirror with endless junk could use up a slow client's refresh

Status: fixed

- **Found by** a model that tested the clients, with three such mirrors. [A sweep](../mirrors/junk_sweep.txt) showed that one sufficed, even beside 41 honest ones.
- **Cause.** Among downloads that state no size, the one that has sent most keeps the line, and the others must begin anew. Endless junk with a head start always has sent most.
- **Fix.** After a quarter of the refresh's time, such downloads share the line to the end.
- **Result.** These are the seconds for a file of 290 KB, before and after, where no mirror states a size. Where honest ones do, as nodes do, nothing changed.

| Mirrors, in order | 24 kbit/s | 32 | 64 | 128 |
|---|---|---|---|---|
| Junk, honest | Fails, fails | Fails, 202 | Fails, 130 | Fails, 93 |
| Junk, honest, junk, junk | Fails, fails | Fails, fails | Fails, 189 | Fails, 116 |
| 48, of which the first and every seventh are junk | Fails, fails | Fails, fails | Fails, fails | Fails, 138 |
| 48 honest | 120, fails | 96, 187 | 47, 47 | 22, 22 |

- **Cost.** The last row. [Other junk](junk-uses-up-a-slow-line.md) still can use up the time.
- **Tests.** `RefreshTest.OnASlowLineJunkThatLeadsDoesNotCrowdOutTheOnlyHonestSource`, with the default timeout.
