# Tor's command line, or a repaired torrc, opened the closed exit hop

Status: fixed

- **Found by** a model. With `--ExcludeExitNodes`, any exit was used until the follower had looked. After `SAVECONF`, a user who kept that line for his own exclusions kept the list too. Both came with [that exclusion](../tor-exclusions.md), and were never released.
- **Cause.** The fragment closed exits by that option alone. The command line replaces it, and saved `accept` items come before the fragment's.
- **Fix.** The fragment also sets `__LeaveStreamsUnattached`, which Tor never saves. A follower puts the exclusion right in the command by which it lets streams pass. It refuses an `accept` of the user's own. A first mend only had the follower look for a saved list, which did nothing while none ran.
- **Cost.** The follower for exits now decides whether Tor holds streams, so another controller cannot attach them by itself.
- **Test.** `faults.tor.a_fragment_closes_exits_whatever_becomes_of_its_exclusion_and_an_onion_service_starts`.
