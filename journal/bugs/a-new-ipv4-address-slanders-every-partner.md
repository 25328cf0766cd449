# A dual-stack node with a new IPv4 address reports every partner as silent

Status: fixed

- **Found by** a model, on real nodes. All 30 other relays of its town were `contested` for that epoch.
- **Cause.** Answers over IPv4 went to the old address. Those over IPv6 showed that the node was not cut off, but a time needs IPv4.
- **Fix.** Being cut off is decided for each family. A family that at most half of the partners have goes by the other, so that a few colluders cannot excuse their own silence. That costs nothing.
- **Tests.** `NotAsked.ExcusesARelayThatHearsOnlyOverIpv6`. `IsNotWonByTheFewPartnersWhoHaveAFamily` guards the exception.
