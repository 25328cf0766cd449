# One IPv6 /48 could keep all clients from a mirror

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** The [limit](few-sources-crowd-a-mirror.md) rests on a few thousand addresses being dear. But each IPv6 /64 counted as one, and a single /48 has 65,536.
- **Fix.** A /48 has one share of the line, as it has one share of a client's draw of mirrors.
- **Cost.** Clients of one /48 count together, as those behind one IPv4 address do. Whoever has a /32 still has 65,536 shares.
- **Test.** `SharedLine.TheNetworksOfOneIpv6SiteGainItNothing`.
