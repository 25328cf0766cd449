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
- **Tests.** In `SharedLine`: `TheAddressesOfManyProvidersLeaveRoomForOthers` and `ACrowdAtThousandsOfProvidersTakesNoRoomFromClients`. `NewAddressesKeepOutTheirLikeOnlyUntilTheyHaveTakenMore` is expected to fail for blocks.
