# On a slow line a client's own hedges make a download 3 to 7 times longer

Status: fixed

- **Found by** a model that tested the clients. At 256, 128, 64 and 32 kbit/s the bundle took 13, 59, 124 to 262, and 296 s, against 10, 19, 37 and 73 from one mirror.
- **Cause.** It hedged on time alone, so six downloads shared the line.
- **Fix.** When two downloads move and neither ends, the one behind is put back in the queue, and the leader has the line for one wait. The waits then double. The script that found it now gives 10, 22, 50 and 100 s, in one run each. A first try, which started the next source at once, gave 11, 47 and 94 s, and had not ended after 600 s at 32 kbit/s.
- **Cost.** A mirror that sends junk faster than an honest one sends the bundle delays a slow client by minutes.
- **Tests.** `RefreshTest.OnASlowLineItsHedgesTakeNoMoreThanHalf`, which fails on b1e7676, and `OnASlowLineJunkThatLeadsDoesNotCrowdOutTheOnlyHonestSource`, which guards the fix.
