# Going back to the last release with a relay that waits to enrol puts every seat into quarantine

Status: fixed

- **Found by** a model that tried to break [the fix for going back](downgrade-drops-quarantine.md), which caused it. Three of four operators had added a relay that was not listed yet, and went back. The log stopped for good.
- **Cause.** The head had a nonce while any key was in quarantine, and the last release holds all keys back by it.
- **Fix.** Once a node with free keys has caught up, and the log knows none of those in quarantine, the head's nonce goes.
- **Test.** `Quarantine.ARelayThatWaitsToEnrolHoldsNoSeatBackInTheLastRelease`, and the script that found it.
- **Since replaced,** with its tests: 0.2.0 [is shut out](backup-before-going-back-votes-again.md), and a store without a stamp is in doubt.
