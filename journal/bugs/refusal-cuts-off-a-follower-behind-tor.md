# A follower whose proxy was the Tor that it restricts never recovered from a refusal

Status: fixed

- **Found by** a model that tested the clients. It had been stopped for six epochs, and 18 epochs later its Tor still carried nothing.
- **Cause.** The refusal closes the only road to the next verdict. A single run has the same fault.
- **Fix.** `fetch` refuses at its start to write a torrc through a SOCKS proxy, and names the cause. `--separate-proxy` says that the proxy is a second Tor. So the set-up is refused, and is not made to work.
- **Tried.** A road for the follower alone, by `MapAddress` to a fixed exit, carried nothing on a private network: under a refusal Tor 0.4.9 builds no circuit at all, not even to onion services. Three other ways were not built, since each leaks. To go around the proxy shows the client's address. To put the expired list back for a while lets all traffic use it. To refuse by `SocksPolicy` in place of `ExitNodes` leaves Tor's Unix sockets open.
- **Cost.** Whoever has a second Tor must add the flag. A Tor behind `torsocks`, a transparent proxy or an HTTP proxy is not noticed.
- **Tests.** `faults.proxies.a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it`.
