# New addresses from some fifty providers can fill a mirror's lane

Status: open

- **Found by** a model, in the line's simulation. 200 that keep asking for blocks hold an `export` for 18 minutes, and a few thousand shut clients out.
- **Cause.** A mirror knows nothing of a client but its address.
- **Tried,** and both are kept. One provider's addresses get at most a quarter of a lane's room. And each counts as having had at least a 64th of its provider's bytes, so a provider's crowd moves on to later lanes together.
  This is the share of clients that are served, beside a crowd with 1,000 addresses at each provider, which asks for three times the line:

| Providers (IPv4 /16s or IPv6 /32s) | 4 | 8 | 16 | 32 | 48 | 4,096 |
|---|---|---|---|---|---|---|
| With the first alone | 9% | 1% | 65% | 10% | 10% | 10% |
| With both | 100% | 100% | 100% | 100% | 10% | 10% |

- **Cost.** The honest clients of a provider that takes over a 64th of a mirror's line share a lane with heavy downloaders. So a smaller share is no cure.
- **Mended in part.** A crowd must ask all the time, and a client asks once an hour. So the first lane counts each provider's requests of the last ten minutes. When it looks for room, it leaves out the responses of providers that asked four times as often.

| Providers | 48 | 256 | 4,096 | 16,384 | 32,768 |
|---|---|---|---|---|---|
| A quarter of the room for providers with over half of the mean's refusals (not kept) | 100% | 72% | 74% | 57% | 10% |
| The fix | 100% | 100% | 100% | 100% | 10% |

  The first try counted refusals, so whoever was let in looked quiet again. It also had one threshold, which a crowd could straddle.
- **Cost of that.** A few megabytes under a flood. In an honest overload, the clients of the largest providers are refused first.
- **What no rule on addresses can do.** A crowd over half of all IPv4 /16s asks from each as rarely as clients do, so it sends the very requests of so many more clients. Likewise, 200 new addresses that ask for blocks are 200 auditors until they have taken more, and still hold an `export` for 18 minutes. Proof of work would raise their price, and was not tried.
- **Tried for blocks, and not kept.** [Three other ways to admit](../mirrors/other-orders.patch) to the later lanes. These are the seconds for one block of 3.3 MB at 5 Mbit/s, beside 200 addresses that keep asking and wait as told. Each is the mean and the worst of ten arrivals in the crowd's first 400 s.

  | | The crowd comes at once | One address comes every 2 s | Other tests of `SharedLine` that fail |
  |---|---|---|---|
  | As built | 521, 679 | 1,084, 2,714 | 0 |
  | Nobody is refused | 890, 1,071 | 2,075, 2,398 | 7 |
  | The kept room is for an address's first request in a lane | 283, 502 | 1,160, 2,206 | 3 |
  | The refused queue, and the longest waiting go first | 1,783, 1,965 | 1,433, 2,659 | 4 |

  Refusing nobody passes the expected failure, and nearly doubles the mean wait. Favouring first requests helps only until the crowd spreads its own. The worst wait as built is 45 minutes, so the 18 above are not a bound.
- **Why no order can end it.** Let 200 new addresses and an auditor ask for a block at the same time, with the same bytes. A block takes 5.3 s of the line, so the k-th to finish has waited at least 5.3 k seconds.
  The mirror cannot tell which is the auditor, who can therefore expect at least 533 s under any rule. Only another mirror or a wider line gives less.
- **Tests.** In `SharedLine`: `TheAddressesOfManyProvidersLeaveRoomForOthers` and `ACrowdAtThousandsOfProvidersTakesNoRoomFromClients`. `NewAddressesKeepOutTheirLikeOnlyUntilTheyHaveTakenMore` is expected to fail for blocks.
