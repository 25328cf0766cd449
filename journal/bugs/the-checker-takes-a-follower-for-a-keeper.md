# The simulator's checker took a node without relays for an orphan's keeper

Status: fixed

- **Found** by the sweep: seeds 100162 and 100490 of `simulate --restarts` said that some keepers lacked an orphan.
- **Cause.** The check asked every node to hold it. The one that did not hosts no relay, and keeps four recent epochs. It had fetched the orphan, and dropped it once it was older and 12 keepers held it, as it should.
  In the second seed the orphan was already that old when the cut healed.
- **Fix.** Such a node may lack an orphan only if that is no longer recent, and it has the seal that shows that it once fetched it, or the orphan was recent for no whole epoch after the healing.
  Every node with a relay must hold it as before.
