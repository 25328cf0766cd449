# One congested machine with four relays got its town refused

Status: open
Known issue: An honest remote town is `contested` | Several of its witnesses share a machine whose line is over 15 ms slow, and good cables hide that | TwoWorlds.ASlowMachineOrADataCentreWithFarLiars

- **Found by** a model that attacked rule version 2. With 18 ms on its line, the 46 other relays of Reykjavik were `contested`.
- **Cause.** Its relays were 0.05 ms apart, so each seemed to have no line, and dissented.
- **Mended** where its long routes show the line. The finder's script passes.
- **Tried.** Always allowing such a machine half a line [let far liars in](one-room-town-stops-dissenting.md), and was undone. The reports are those of a data centre whose town is claimed from 18 ms away.
- **Tests.** `Dissent.IsNotRaisedByOneSlowMachineWithSeveralRelays` holds the gain, and `TwoWorlds.ASlowMachineOrADataCentreWithFarLiars` shows the rest.
