# The simulator's checker forgot a proof of being level at a handover

Status: fixed

- **Found** by the sweep, in one of 2,512 seeds: 101102. Release 0.5.0 fails it alike. A model traced it.
- **What happened.** A node was cut off beside a colluder that had a sixth of the relays, and the two proved its epoch open. It then sealed that epoch, and still called itself level for the rest of that proof's minute.
- **Cause.** The checker allows such a proof beyond 15%, but looked for it only in the open epoch's committee. That was a new one, without the colluder.
- **Fix.** It takes a proof for any epoch that the node had open in the last 90 s, by the same bar. Within 15% there is none.
- **Test.** That seed, on b8930f57 with and without the change. Later changes to the protocol make it play otherwise.
