# An IPv4-mapped address finds no relay

Status: fixed

- **Found by** a model, to which `explain ::ffff:192.0.2.7` said that an enrolled relay was not.
- **Cause.** The text was read as IPv6. `preview --ping` compared addresses as text, and kept the first of two pings.
- **Mended.** `parse_ip` and the page's search read it as IPv4, and the least ping counts (`ExplainTest.ARelayIsFoundByItsAddressAsADualStackServerLogsIt`, `PreviewRoute.TakesTheLeastPingToAnAddressHoweverThatIsSpelled`). The log still refuses such bytes.
