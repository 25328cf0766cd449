# Through a Tor with `SafeSocks 1`, no mirror was reached

Status: fixed

- **Found by** a model. Each was passed over with "proxy handshake error".
- **Cause.** Mirrors are addresses, and libcurl sends those to SOCKS5 as numbers, which that option refuses.
- **Fix.** After that refusal the request is made again by SOCKS4a, which sends the address as a name. A failure now states the proxy's own reply.
- **Cost.** Tor still logs a warning for the first try. An IPv6 address [takes another way](safesocks-refuses-an-ipv6-mirror.md).
- **Test.** `faults.tor.a_follower_gets_through_its_tor_whatever_the_socks_port_demands`.
