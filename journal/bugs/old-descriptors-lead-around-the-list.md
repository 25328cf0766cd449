# The follower's advice left Tor with full descriptors

Status: fixed

- **Found** by a model that tested the follower with a real Tor.
- **How it showed.** The follower said to remove `FetchUselessDescriptors 1` and reload. Tor kept the descriptors, also over a restart. Under a hung follower, 5 to 10 of 15 streams to a relay's own address then took an unlisted middle.
- **Cause.** The follower read Tor's options, and not what Tor holds.
- **Fix.** With each consensus, a follower for middles asks Tor for every router's full descriptor. If there is one it gives no list, and says which files to delete. Exits no longer depend on this.
- **Cost.** A Tor that is a relay always has them, so its middle hop cannot be restricted.
- **Test.** `faults.tor.a_follower_for_middles_takes_no_tor_that_has_kept_full_descriptors`.
