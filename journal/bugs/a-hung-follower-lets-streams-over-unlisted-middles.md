# While a follower for middles hung, streams passed over unlisted ones

Status: fixed

- **Found by** a model. It took a `MapAddress` line with `.exit`, and a circuit whose stream had given up.
- **Cause.** Tor adds the named exit to an unused circuit, whose last hop becomes a middle. No option of Tor's stops that, so only the follower's answer to the event did.
- **Fix.** For middles, the follower gives no list to a Tor that has such a line, `TrackHostExits` or full descriptors, and names the line.
- **Cost.** Those Tors can no longer have their middles restricted. A controller's `MAPADDRESS`, and the full descriptors of a Tor that is a relay, are still met only by closing the circuit.
- **Test.** `faults.tor.a_follower_takes_no_tor_whose_settings_lead_around_the_list`.
