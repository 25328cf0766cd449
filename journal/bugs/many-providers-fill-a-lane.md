# New addresses from several providers can fill a mirror's lane

Status: open

- **Found by** a model, in the line's simulation. 200 that keep asking for blocks hold an `export` for 18 minutes, and a few thousand shut clients out.
- **Cause.** A mirror knows nothing of a client but its address.
- **Tried.** One provider's addresses now get at most a quarter of a lane's room, so one IPv4 /16 or IPv6 /32 no longer keeps others' refreshes out. That is kept. A burst of honest clients from one provider is refused sooner for it.
  Against several providers it does nothing. Their requests are byte for byte those of clients, so only a price for asking, such as proof of work, could tell them apart. That changes every client, and was not built.
- **Tests.** `SharedLine.TheAddressesOfOneProviderLeaveRoomForOthers` passes, and `TheAddressesOfManyProvidersLeaveRoomForOthers` is expected to fail.
