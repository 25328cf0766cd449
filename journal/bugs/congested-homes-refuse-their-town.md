# Three congested homes get their remote town refused

Status: fixed

- **Found by** a model that tested the mend for [badly peered witnesses](badly-peered-witnesses-lose-their-town.md), which made it worse. With 40 ms on two lines, the other 12 in Sydney were `contested`.
- **Cause.** Each dissenter in credit has a voice of its own, and a congested witness keeps its credit.
- **Mended in part.** Against a side in credit, they share one voice if each one's time with each other is the sum of their lines. `Dissent.OfCongestedHomesThatTimeEachOtherHasOneVoice` shows it.
- **Tried, and undone.** Giving no voice to a dissenter that is slow with everybody mended it, and [let a flood in](flood-makes-the-honest-congested.md). One slow pair with another dissenter is no better a sign, since a liar can be that dissenter.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. Other towns find that the homes have slowed, and not their neighbours. `SlowLines.OfThreeCongestedHomesDoNotRefuseTheirTown` shows it.
