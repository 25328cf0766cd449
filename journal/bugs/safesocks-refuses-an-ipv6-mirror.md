# A Tor with `SafeSocks 1` refuses a mirror's IPv6 address

Status: fixed

- **Found by** a model, as it mended [the same for IPv4](safesocks-fails-every-mirror.md).
- **What happened.** The mirror is passed over. A client whose only sources are IPv6 addresses gets no verdict through such a Tor.
- **Cause.** libcurl sends an address to SOCKS5 as a number, which that option refuses. By SOCKS4a it sends it as a name, but there Tor takes no IPv6.
- **Fix.** libcurl does send it as a name if the URL has a stand-in name, and is only connected to the address. So the second try does that, with the true `Host`. The crate does the same with the `curl` command.
- **Left.** That is [not done for HTTPS](safesocks-refuses-https-at-an-ipv6-address.md).
- **Tests.** `faults.tor.a_tor_with_safesocks_takes_a_stream_to_either_kind_of_address`, `faults.proxies.a_mirror_sees_the_same_request_when_its_ipv6_address_goes_as_a_name`, and one in rust/tests/transport.rs.
