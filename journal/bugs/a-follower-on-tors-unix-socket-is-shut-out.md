# A follower on Tor's Unix socket never recovered from a refusal

Status: fixed

- **Found by** a model, on a private Tor network. By reading, so did one at `localhost` whose Tor listened only on `::1`.
- **Cause.** The gate dropped the proxy's path, and looked for Tor at a port of 127.0.0.1 where it was not.
- **Fix.** A Unix socket has no source address by which Tor could let only the follower in, so `fetch` refuses it at the start, with the cause. Behind a gate it downloads only over IPv4, so the other case fails at its first refresh.
- **Tests.** In `faults.proxies`: `a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it` and `a_follower_fetches_nothing_through_a_tor_that_its_gate_could_not_reach`.
