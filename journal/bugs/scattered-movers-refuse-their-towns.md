# A few movers in every town got an eighth of the honest refused

Status: fixed

- **Found by a model.** 300 scattered seats moved away, and reported their old times. They were refused, but so were 12% of the honest, whom version 3 verified.
- **Cause.** Version 4 made dissent mutual, so a mover disputed its town even while it reported that town quick. Refused seats were also heard a second time, as objectors, with no allowance for what most towns have.
- **Fix.** Such a pair shows that the accuser is at its claim, whichever end lies. So it counts against the accusers only if the others are a quarter as many, when slander would win much. Refused seats make no objection to the steady while most towns have dissenters.
- **Cost.** Colluders who already are four fifths of a remote town can get the rest refused, and stay verified. They really are there.
- **Left.** Movers who report their town slow are [another bug](slander-that-spares-the-far-refuses-a-continent.md).
- **Tests.** `HarmIsInProportion.ToAFewMoversInEveryTown`, `HarmIsInProportion.ToAFewWhoLeaveARemoteTownAndDenyIt`. The script that first showed it was not kept.
