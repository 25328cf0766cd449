# One congested machine with four relays got its town refused

Status: limit

- **Found by** a model that attacked rule version 2. With 18 ms on its line, the 46 other relays of Reykjavik were `contested`.
- **Cause.** Its relays were 0.05 ms apart, so each seemed to have no line, and dissented.
- **Mended** where its long routes show the line. The script that found it passes.
- **Tried.** Always allowing such a machine half a line [let far liars in](one-room-town-stops-dissenting.md), and was undone. The reports are those of a data centre whose town is claimed from 18 ms away.
- **Tests.** `Dissent.IsNotRaisedByOneSlowMachineWithSeveralRelays` holds the gain, and `TwoWorlds.ASlowMachineOrADataCentreWithFarLiars` shows the rest.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell where good cables hide the line: `TwoWorlds.ASlowMachineOrADataCentreWithFarLiars` gives two worlds with the same reports, and no liar of either is proven. The town is refused.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit. `SlowLines.OfOneMachineWithSeveralRelaysDoNotRefuseItsTown` holds the case in which long routes show the line.
