# A Tor with `SafeSocks 1` refuses a source at `https://[IPv6 address]`

Status: open

- **Found by** a model, as it mended [the same for HTTP](safesocks-refuses-an-ipv6-mirror.md).
- **What happens.** That source is passed over, with a message that names `SafeSocks`. The network's own mirrors use HTTP, so it takes a source that the user has named.
- **Cause.** libcurl sends the address to Tor as a name only if the URL has a stand-in name. It would then hold the certificate against the stand-in.
- **Not done.** The client would need a SOCKS handshake of its own, or its own check of the certificate's name, in the command and in the crate.
- **Test.** `faults.tor.a_tor_with_safesocks_takes_https_to_either_kind_of_address` is expected to fail.
