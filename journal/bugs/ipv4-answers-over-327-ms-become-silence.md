# With broken IPv6, slow answers over IPv4 are reported as silence

Status: fixed

- **Found by** a model, on real nodes. Relays in Auckland were `offline`, or were offered at their dead IPv6 address.
- **Cause.** A report can mark only times of up to 327 ms as being over IPv4 alone.
- **Fix.** A longer one is reported as 322.56 ms, the longest that one byte keeps with that mark. Light in fibre crosses the globe and returns in 200 ms, so that time rules out no place.
- **Cost.** Such a pair looks nearer than it is, in the estimate of the relay's position.
- **Test.** `BrokenIpv6.TurnsNoSlowAnswerIntoSilence`.
