# A replaced machine took its keys back if it returned in the next epoch

Status: fixed

- **Found by** a model, on real nodes. Seven machines without seats died and were rebuilt, and the old ones came back in the next epoch. They held six seats after the handover, and stopping them paused the log.
- **Cause.** A store that was away forgets which tickets it has lost, so that it does not [take them back](second-machine-takes-seats.md). It did so before it noted those of the block that it was replaying, so the last such block counted.
- **Fix.** It forgets them afterwards.
- **Cost.** A node that is down over the very close at which a second machine takes its keys without seats leaves them to that machine.
- **Test.** `Tickets.StayWithARunningNodeWhenTheMachineThatItReplacedReturnsInTheNextEpoch`.
