# A cut-off node with a slow clock serves a replaced verdict as `latest`

Status: fixed

- **Found by** a model, on real nodes. It was restarted just before a close, and then cut off.
- **Cause.** Its peers' word held until the close. The steady clock guards that against a slow wall clock, but counted from the restart.
- **Fix.** The word holds until the close only if the node was level when it entered the epoch.
- **Cost.** A node that is cut off in the epoch of its start serves `held` after a minute, and not from the close.
- **Test.** `CatchingUp.ANodeThatOpenedTheEpochLateDoesNotVouchForItselfByItsClock`.
