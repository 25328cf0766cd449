# The fragment for exits turned conflux off for a relay's other users

Status: fixed

- **Found by** a model, on a private Tor network. Strangers' conflux circuits never linked, and Tor warned of `BadExit`.
- **Cause.** `ConfluxEnabled 0` also governs a relay's side.
- **Fix.** No torrc has the line. The follower asks Tor whether it is a relay, and then sets `__DisablePredictedCircuits` instead: Tor builds its own conflux sets only as spare circuits.
- **Cost.** A printed torrc cannot ask. So a Tor that reloads one [can keep an old exit](conflux-keeps-an-old-exit.md) again.
- **Test.** `faults.tor.a_relay_whose_tor_has_the_list_keeps_conflux_for_others`.
