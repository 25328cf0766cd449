# One congested machine with four relays got its town refused

Status: fixed

- **Found by** a model that attacked rule version 2. With 18 ms on its line, the 46 other relays of Reykjavik were `contested`.
- **Cause.** Its relays were 0.05 ms apart, so each seemed to have no line, and dissented.
- **Fix.** Pairs under 0.3 ms do not gauge the line that dissent allows for. A line of over 30 ms still dissents, as separate ones do far from an anchor.
- **Test.** `Dissent.IsNotRaisedByOneSlowMachineWithSeveralRelays`.
