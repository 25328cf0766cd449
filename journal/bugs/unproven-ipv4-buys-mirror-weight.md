# IPv4 addresses that no verdict listed won one machine most clients

Status: fixed

- **Found by** a model that tested [the mend for IPv6 clients](ipv6-client-loses-mirrors.md), which caused it. A node's 18 relays shared one /48, and had given up addresses in 18 /24s.
- **Cause.** A mirror keeps a second address that is not proven, and the draw went by its IPv4 block wherever it had one.
- **Fix.** A mirror counts in the more crowded of its two blocks.
- **Cost.** Honest mirrors in several /24s that share a /48 count once.
- **Test.** `Mirrors.InOneAddressBlockGainNoClientsByScatteredSecondAddresses` fails without the fix, as does the script that found it.
