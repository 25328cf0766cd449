# `SAVECONF` can write the list into a torrc, where it stays

Status: open

- **Found by** the model that built [the follower's hold on Tor](../owned-tor.md).
- **Cause.** Tor refuses `SAVECONF` while its torrc has an `%include`, but 0.4.9.11 forgets that at any `SETCONF`. It then writes its memory in place of the torrc, with the list and without the `%include`.
- **Mended in part.** Tor logs that it renames the old torrc. The follower then closes the hop, saves that, and gives no list until the old torrc is back. It does the same if it finds a Tor that has started with a saved list.
- **Left.** Tor logs nothing if the torrc starts with Tor's own header. A running follower still withdraws the list from memory. But if Tor then starts or reloads while none runs, it has the saved list until one does. Debian's Tor cannot write its torrc.
- **Why nothing closes it,** by a reading of Tor's manual and source. No other event tells of a save. The options that Tor never saves begin with `__`, and none of them names relays. `LOADCONF` would restore the refusal to save, but only until another controller's `SETCONF`, and it drops other followers' lists.
  A whole mend is for Tor to remember the `%include`.
- **Tests.** `faults.tor.saving_tors_settings_keeps_no_list`. `saving_keeps_no_list_though_tor_wrote_the_torrc` is expected to fail.
