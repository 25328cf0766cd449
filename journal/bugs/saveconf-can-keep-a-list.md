# `SAVECONF` could write the list into a torrc, where it stayed

Status: fixed

- **Found by** the model that built [the follower's hold on Tor](../owned-tor.md).
- **Cause.** Tor refuses `SAVECONF` while its torrc has an `%include`, but 0.4.9.11 forgets that at any `SETCONF`, and `SAVECONF FORCE` ignores it. It then writes its memory in place of the torrc, with the list and without the `%include`.
- **The first mend** watched for Tor's notice that it renames the old torrc, and saved again with the hop closed. Tor gives no notice if it wrote the old torrc itself, and a follower may be killed before it acts.
- **Fix.** The `SETCONF` that gives a list also gives a setting that Tor accepts, but cannot read back from a file. So no saved torrc has a list that Tor will run with, whoever saves it and whatever the follower is doing.
  The setting is `BridgePassword`, which only a bridge authority uses. Its value starts with a space and a quote. Tor saves that unquoted, and on reading finds a quoted string with no end. The rest of the value tells the operator what to do.
- **Price.** After a save, Tor exits at its next reload and does not start until its torrc is mended. The fix also rests on a flaw in how Tor quotes values. If Tor mends that, the test fails, and the first row below is the way on.
- **Test.** `faults.tor.saving_tors_settings_keeps_no_list`, for each hop, with and without Tor's header and `FORCE`.

These lost, by a reading of Tor's source. None was built.

| Option | Why not |
|---|---|
| `TransProxyType tproxy` with a `__TransPort`. Tor never saves the second, and refuses the first without it. | It opens a port, and breaks a Tor that has a `TransPort` of its own. |
| End a value with a backslash, so that it swallows the next saved line | What comes next depends on the user's settings, and swallowing the list would open the hop to all. |
| Name the list as a country in a `GeoIPFile` that goes with the follower | It needs a shared folder, and breaks the user's own countries. |
| Give no list to a Tor that can write its torrc | The follower cannot tell that from another container, except by saving. |
