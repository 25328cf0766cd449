# After going back to the last release, `relaunch` takes a sound folder for one in quarantine

Status: fixed

- **Found by** a model that tested the operator's tools, on real nodes. Three nodes went back in a quarantine, and were freed there. `relaunch` later asked for a loss to be accepted. Nothing was lost.
- **Cause.** The last release does not clear the record of the keys in quarantine, and `relaunch` believed that over the head.
- **Fix.** A key that the head calls free is not in quarantine. That is sound now that [going back frees no key](downgrade-drops-quarantine.md).
- **Test.** `RelaunchTest.AQuarantineThatOnlyTheHeadHasEndedTakesNoSeat`, and the script that found it.
