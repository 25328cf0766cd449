# On a SOCKS port without isolation, a follower behind its own Tor shut it for good

Status: fixed

- **Found by** a model. With `NoIsolateSOCKSAuth` or `PreferSOCKSNoAuth`, the follower held its own download, and blamed each mirror.
- **Cause.** It knows its streams by their SOCKS name. Under SOCKS5, Tor chose the method that sends none.
- **Fix.** It uses SOCKS4a, which always sends the name, and SOCKS5 only after Tor has refused that, as it does for a host with only IPv6. Its own circuits are now closed like any other when the list changes, since on such a port other programs share them.
- **Test.** `faults.tor.a_follower_gets_through_its_tor_whatever_the_socks_port_demands`.
