# A few relays with broken IPv6 took that address from all the healthy

Status: fixed

- **Found by** a model that tested the mend for [broken IPv6](broken-ipv6-spoils-ipv4.md), which caused it. Three of ten dual-stack relays were enough.
- **Cause.** A witness whose own IPv6 was silent now backed a relay in general, and objected to its IPv6 address.
- **Fix.** A witness that has no IPv6 answer at all has no say on such an address. Going by most of its partners [let colluders in](colluders-call-honest-ipv6-broken.md).
- **Cost.** Colluders who are over a quarter of a relay's dual-stack witnesses can still have its IPv6 address withheld, and so can broken relays that answer each other. Its IPv4 address stays.
- **Tests.** `Vouching.DoesNotHeedWitnessesWhoseOwnIpv6IsBroken` fails without the fix.
