# One mirror that sent junk delayed a new client by minutes

Status: fixed

- **Found by** a model that tested the clients. At 256 kbit/s it took 140 s, against 58 with the last release and 16 with a silent mirror.
- **Cause.** Of two moving downloads the one that had received less was cancelled, so junk with a head start always led.
- **Fix.** The one that has more left is cancelled, unless the other only trickles. Junk that states a small size is soon over.
- **Cost.** Where no source states its size, as behind some compressing proxies, the order is as before.
- **Tests.** `RefreshTest.OnASlowLineJunkWithAHeadStartLosesTheLeadToASourceThatTellsItsSize` fails without the fix.
