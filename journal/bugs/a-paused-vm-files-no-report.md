# A virtual machine that resumed just before the close filed no report

Status: fixed

- **Found by** a model that tried a lead in the simulator. The lead was a pause early in an epoch, on a real node with a preloaded clock. That was the preloaded clock's fault: once it shifted absolute timers too, the node reported. But in the simulator, pauses that ended in the last three minutes did cost the report.
- **Cause.** The machine's steady clock had stood still, so its probing was planned to end after the close. A node made no new plan that late, and did not shorten the old one either.
- **Fix.** If half of the window is over, it reports what it has.
- **Also.** A node that was restarted after it had reported made a new, empty plan at every step, and each forgot the nonces that it had answered. It now makes one.
- **Tests.** `Cutoff.AVirtualMachineThatWasPausedReportsInTime`. The repeated plans have none.
