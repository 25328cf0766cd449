# One broken IPv6 address spoiled a relay's times over IPv4

Status: fixed

- **Known from** the project's own records.
- **Cause.** A pair had one time, the slower family's, so silence on IPv6 was silence.
- **Fix.** Under version 2 of the rules an asker reports the time over IPv4, marked, if IPv6 was silent. The rule takes it as a time, and as silence when it decides whether to offer either end's IPv6 address. So a liar who answers over IPv6 only where it suits gains no address by it.
  The mark is a range of the same 16 bits, and is read only in reports that name version 2.
- **Cost.** Times from 1.15 to 1.31 s are recorded as 1.31 s. Marked times have units of 40 µs, and end at 327 ms.
- **Left.** Broken IPv4 beside working IPv6 is [still silence](dead-ipv4-hides-working-ipv6.md): with both fallbacks a liar could choose, for each partner, the nearer of two machines. Partners that have only IPv6 still hear nothing.
- **Tests.** `BrokenIpv6.LeavesARelayItsTimesOverIpv4`, which was the expected failure, `BrokenIpv6.NeverMakesATimeShorter` and `Vouching.KeepsIpv4IfIpv6IsSilentToAllOrToTheNearWitnesses`.
  On real nodes, once each, a relay whose IPv6 route was cut was verified on IPv4 alone, and was `offline` on b1e7676.
