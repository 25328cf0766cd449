# An editor ended a list's keeper, and the list stayed for good

Status: fixed

- **Found by** a model that tested the edges of `fetch`.
- **How it showed.** After `sed -i` had added a line to a list of ids, its keeper ended in silence. So it did if a relay's line was taken out, and with CSV.
- **Cause.** Outside a torrc, the keeper took any new inode, or any change within the list, for another run's list. But such a run already says so, by its claim on the file.
- **Mended in part.** An unclaimed file is the keeper's while it has any of the list's relays, line by line. At the expiry those lines go, and the user's stay. JSON must still hold the whole list, since its lines cannot be taken out one by one.
- **Cost.** A newer list that a script moves over a kept one loses the relays that they share, at the older one's expiry. Renew it with `--out` instead.
- **Left,** and not attempted. The keeper still ends in silence if JSON is changed within, a torrc loses its first line, or every line of ids or CSV changes. It takes that for a file of the user's own. Edits that the hook makes are safe.
- **Not changed.** The manual also said that the hook's own lines are kept, and they are not: the hook runs again on the refusal. Keeping them would have a hook that wraps the list wrap it twice, and a reader that then fails to reload keeps the expired list. The manual now says what happens.
- **Fix.** [There is no keeper now](../owned-tor.md). A torrc has no list to edit, a follower rewrites an edited file, and a record states its expiry.
- **Tests.** `faults.tor.no_list_outlives_its_verdict_whatever_befalls_its_follower_or_its_file` and `faults.choice.a_single_run_leaves_no_process_and_no_list_that_does_not_state_its_expiry`.
