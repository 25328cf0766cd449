# A list of one entry relay made a Tor with an onion service exit

Status: fixed

- **Found by** a model that tested the clients. One relay is what 18 of 26 countries offered.
- **Cause.** Tor refuses a lone `EntryNodes` beside a service. Such a service once betrayed its guard, by failing whenever a client chose that as the rendezvous point.
- **Fix.** A lone entry is padded with a fingerprint that no key has. Tor 0.4.9 no longer has that weakness: on a private network of eight routers, such services answered 160 visits of 160, and at least 11 of those at their guard. That held with `VanguardsLiteEnabled 0` too.
- **Cost.** On a Tor older than 0.4.7 the padding would defeat a check that still matters. A refusal in its place would have cut off every user of those countries.
- **Tests.** `TorChoice.NamesMiddlesForOnionCircuitsTooAndNeverALoneEntry`, `faults.choice.tor_takes_each_fragment_and_forgets_the_lines_before_it` and `faults.tor.each_hop_keeps_to_its_list_and_a_refusal_carries_nothing`.
