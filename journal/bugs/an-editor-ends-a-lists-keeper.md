# An editor ended a list's keeper, and the list stayed for good

Status: open

- **Found by** a model that tested the edges of `fetch`.
- **How it showed.** After `sed -i` had added a line to a list of ids, its keeper ended in silence. So it did if a relay's line was taken out, and with CSV.
- **Cause.** Outside a torrc, the keeper took any new inode, or any change within the list, for another run's list. But such a run already says so, by its claim on the file.
- **Mended in part.** An unclaimed file is the keeper's while it has any of the list's relays, line by line. At the expiry those lines go, and the user's stay. JSON must still hold the whole list, since its lines cannot be taken out one by one.
- **Cost.** A newer list that a script moves over a kept one loses the relays that they share, at the older one's expiry. Renew it with `--out` instead.
- **Left,** and not attempted. The keeper still ends in silence if JSON is changed within, a torrc loses its first line, or every line of ids or CSV changes. It takes that for a file of the user's own. Edits that the hook makes are safe.
- **Tests.** `faults.choice.a_list_is_withdrawn_though_an_editor_has_replaced_it_with_more_or_fewer_lines`. `a_list_is_withdrawn_though_it_was_rewritten` is expected to fail.
- **Not changed.** The manual also said that the hook's own lines are kept, and they are not: the hook runs again on the refusal. Keeping them would have a hook that wraps the list wrap it twice, and a reader that then fails to reload keeps the expired list. The manual now says what happens.
