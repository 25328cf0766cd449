# A follower whose proxy was the Tor that it restricts never recovered from a refusal

Status: fixed

- **Found by** a model that tested the clients. It had been stopped for six epochs, and 18 epochs later its Tor still carried nothing.
- **Cause.** The refusal closes the only road to the next verdict. Without exits, Tor 0.4.9 builds no circuit at all, so `MapAddress` to a fixed exit carried nothing either.
- **Fix,** since [replaced](../owned-tor.md). The refusal moves from Tor's exits to its ports. `SocksPolicy` admits only a loopback address that the follower alone uses.
  Streams that already wait for a circuit would take the exits that then return. So the follower first watches Tor turn others away for longer than the `SocksTimeout` that it sets.
- **A wrong guess.** The first mend only refused the set-up, in the belief that `SocksPolicy` leaves Unix sockets open. On a real Tor it shuts them too.
- **What is still refused,** with its cause. For the entry and middle hops, Tor's own onion services would use any relay while the limit is lifted, and no policy stops them. A proxy on another machine cannot tell the follower from its neighbours. A single run does not stay to take the steps.
- **Cost.** Recovery takes half a minute more. During a refusal, programs get a closed connection from Tor. A controller's `RESOLVE` is not stopped. A Tor behind `torsocks`, a transparent proxy or an HTTP proxy is not noticed.
- **Tests.** `faults.tor.a_follower_behind_the_tor_that_it_restricts_recovers_and_lets_nobody_else_out` and `faults.proxies.a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it`.
