# The switch to new rules seated dead relays in place of living ones

Status: fixed

- **Found by** a model, on real nodes. A fifth of 40 relays had not upgraded, and a third died during the notice, in two terms. The log went on until the switch, and then stopped for good.
- **Cause.** That committee is drawn from the relays whose last report signalled the new rules, and a signal outlives its relay.
- **Fix.** The draw is among version 3's sealed bytes, so it stays. But in the last reports before it, nodes take their signals back if its pool would have a greater share of dead relays than the usual one. The notice then begins again.
- **Cost.** The switch waits, a notice at a time, until three quarters of the steady relays are both alive and upgraded, or all the living are upgraded.
- **What remains.** Relays that die in those last two epochs are seated, as at any handover.
- **Test.** `NewRules.WaitWhileTheirCommitteeWouldHaveTheDeadInPlaceOfTheLiving`.
