# The switch to new rules seated dead relays in place of living ones

Status: fixed

- **Found by** a model, on real nodes. A fifth of 40 relays had not upgraded, and a third died during the notice, in two terms. The log went on until the switch, and then stopped for good.
- **Cause.** That committee is drawn from the relays whose last report signalled the new rules, and a signal outlives its relay.
- **Fix.** The draw is among version 3's sealed bytes, so it stays. But in the notice's last six epochs, nodes take their signals back if over 10% of its pool would be dead, and 5 points more than of the usual one. The notice then begins again. Version 4's draw has that test itself.
- **The first mend** acted in one epoch, and on any excess. A model showed that a stall got round it, and that one straggler could then block the switch.
- **Cost.** The switch waits, a notice at a time, until about two thirds of the steady relays are both alive and upgraded, or nearly all the living are upgraded.
- Relays that die in the very last epoch are seated, as at any handover. [Changes in the one before](going-back-late-seats-the-dead.md) needed a further mend.
- **Tests.** `NewRules`.
