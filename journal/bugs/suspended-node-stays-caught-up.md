# A machine that had been suspended went on calling an old epoch current

Status: fixed

- **Found by** a model that read the code. A node notices a pause by a gap in steady time, and that stands still in a suspension.
- **Fix.** The driver compares it with the time since boot before each step, and the node then asks its peers again. It costs one more reading of a clock for each step. A hypervisor that freezes both clocks still goes unnoticed until peers are heard.
- **Tests.** `CatchingUp.ANodeThatWasSuspendedAsksItsPeersAgain` fails without it. `DriverTest.TheProtocolHearsOfASuspensionBeforeTheNextEvent` holds the steady clock back. No real machine was suspended.
