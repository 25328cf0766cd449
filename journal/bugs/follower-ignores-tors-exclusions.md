# The follower counted and drew relays that its Tor excludes

Status: fixed

- **Found by** a model. With five of six exits in `ExcludeExitNodes`, `--least-count 5` passed, and every circuit took the sixth. Excluded relays also stayed vanguards for days.
- **Cause.** The follower read Tor's consensus, and never its exclusions.
- **Fix.** It removes what `ExcludeNodes`, `ExcludeExitNodes` and `ReachableAddresses` leave out before it counts and draws, and again when they change. Countries are by Tor's own map. It gives no list if it cannot read an item, and names that.
- **Test.** `faults.tor.a_follower_counts_and_draws_only_what_its_tor_would_use`, and `TorChoice.ReadsExclusionsAsTorDoes`.
