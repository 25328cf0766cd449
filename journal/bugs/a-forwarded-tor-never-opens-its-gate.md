# Behind a forwarded port, a follower waited in silence for a gate that could not open

Status: fixed

- **Found by** a model that tested [the follower behind Tor](refusal-cuts-off-a-follower-behind-tor.md). Before that mend, the set-up was refused at the start.
- **Cause.** Tor sees only the forwarder's address, so it turns the follower away with all other programs.
- **Fix.** After 25 s of that, the follower exits with the cause and the two ways out. It cannot be made to recover, since that Tor could admit it only with everybody else.
- **Cost.** It shows only at the first refusal. A forwarded proxy that is down for so long during a refusal also ends the follower, unless it has `--separate-proxy`.
- **Tests.** `faults.proxies.a_follower_that_its_tor_turns_away_too_ends_with_the_cause`.
