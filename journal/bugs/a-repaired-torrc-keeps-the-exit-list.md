# A saved torrc that was repaired as it said kept the exit list

Status: fixed

- **Found by** a model. After `SAVECONF` it removed the spoiler and `ExitNodes`, and kept `ExcludeExitNodes` for its own exclusions. Exits then stayed open with no follower. It came with [that exclusion](../tor-exclusions.md), and was never released.
- **Cause.** The saved `accept` items come before the fragment's, and the first match decides.
- **Fix.** The spoiler now names both lines. A follower that finds a saved `accept` closes the hop and saves that, as for [any saved list](saveconf-can-keep-a-list.md). It refuses an `accept` of the user's own too.
- **Cost.** Somebody who leaves that line in has the saved list until a follower next runs.
- **Test.** `faults.tor.a_follower_takes_no_tor_whose_settings_lead_around_the_list`.
