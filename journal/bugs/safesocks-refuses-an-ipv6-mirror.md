# A Tor with `SafeSocks 1` refuses a mirror's IPv6 address

Status: open

- **Found by** a model, as it mended [the same for IPv4](safesocks-fails-every-mirror.md).
- **What happens.** The mirror is passed over. A client whose only sources are IPv6 addresses gets no verdict through such a Tor.
- **Cause.** libcurl sends an address to SOCKS5 as a number, which that option refuses. By SOCKS4a it sends it as a name, but there Tor takes no IPv6.
- **Not yet tried.** Send the address to SOCKS5 as a name. libcurl has no option for that, so it would take a handshake of our own.
- **Test.** `faults.tor.a_tor_with_safesocks_takes_a_stream_to_either_kind_of_address`.
