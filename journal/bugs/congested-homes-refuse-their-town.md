# Three congested homes get their remote town refused

Status: open
Known issue: An honest remote town is `contested` | A few of its witnesses have over 22 ms on their lines, and are not all paired with each other | Dissent.OfCongestedHomesDoesNotRefuseTheirTown

- **Found by** a model that tested the mend for [badly peered witnesses](badly-peered-witnesses-lose-their-town.md), which made it worse. With 40 ms on two lines, the other 12 in Sydney were `contested`.
- **Cause.** Each dissenter in credit has a voice of its own, and a congested witness keeps its credit.
- **Mended in part.** Against a side in credit, they share one voice if each one's time with each other is the sum of their lines. `Dissent.OfCongestedHomesThatTimeEachOtherHasOneVoice` shows it.
- **Tried, and undone.** Giving no voice to a dissenter that is slow with everybody mended it, and [let a flood in](flood-makes-the-honest-congested.md). One slow pair with another dissenter is no better a sign, since a liar can be that dissenter.
