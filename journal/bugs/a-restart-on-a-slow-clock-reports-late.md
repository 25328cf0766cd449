# A node that restarted on a slow clock reported too late

Status: fixed

- **Found by** a model, once, on a real node that was ten minutes slow, and shown in the simulator.
- **Cause.** The steady clock guards against a slow one only in an epoch that the node saw begin.
- **Fix.** Any other node reports once over a third of the roster has, if half of its window is over.
- **Test.** `Cutoff.ANodeThatRestartsOnASlowClockReportsWhenTheOthersDo`.
