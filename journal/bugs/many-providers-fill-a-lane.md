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
- **What is left.** A crowd that is spread as clients are sends the very requests of so many more clients, so no rule on addresses can favour the true ones. Only a price for asking, such as proof of work, could. That changes every client, and was not built.
- **Tests.** In `SharedLine`, `TheAddressesOfOneProviderLeaveRoomForOthers` and `ThousandsOfAddressesAtDozensOfProvidersMoveOutOfTheClientsLane` pass. `TheAddressesOfManyProvidersLeaveRoomForOthers` is expected to fail.
