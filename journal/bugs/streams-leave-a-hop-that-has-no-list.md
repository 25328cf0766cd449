# Streams left Tor by any exit while it had no list

Status: fixed

- **Found** by a model that tested the follower with a real Tor, before any release had the decoys. It showed four ways:
  - A follower behind its own Tor was restarted, on a slow disk. In 6 of 6 restarts about 20 streams left by an unlisted exit.
  - A follower had stopped, and Tor reloaded with `--ExcludeExitNodes` on its command line, or an `accept` in its torrc. All 10 waiting streams left.
  - A follower had stopped beside a Tor with full descriptors, and a controller set `ExcludeExitNodes`. All 10 waiting streams left.
  - A follower hung with no list, and a controller did the same. All 8 streams left.
- **Cause.** A closed hop had four states, with different locks. Tor's hold stops only streams that arrive after it, and in each of those cases streams had passed it.
- **Fix.** There is one state. With no list Tor holds every stream, and the follower closes those that had passed, after it has set the hold. [The decoys](../tor-exclusions.md#after-a-follower-has-stopped) are deleted.
- **A second tester** found that a reload sets the hold too, so that the follower closed no stream that had waited under a list. It now remembers that it gave one. [A follower that hangs](a-reload-under-a-hung-follower-lets-waiting-streams-out.md) still cannot.
- **Cost.** While no follower runs, Tor visits no onion service, as it already did not after a reload. Its own services stay up. While a follower runs with no list, it passes only visits that name an onion, and not those to a mapped address.
- **Tests.** `faults.tor.exits_without_a_list_stay_closed_under_a_hung_follower_and_through_a_reload`, `a_reload_lets_out_no_stream_that_waited_under_a_list`, and `exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion`.
