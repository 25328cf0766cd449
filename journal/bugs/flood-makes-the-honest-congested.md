# A flood made a town's honest witnesses look congested, and was verified

Status: fixed

- **Found by** a model that tested the mend for [congested homes](congested-homes-refuse-their-town.md). On real times, 1,350 liars earned credit in Guatemala City and moved to Frankfurt. All were verified, beside eight honest witnesses.
- **Cause.** A dissenter that was slow with everybody had no voice. Among so many liars, the honest are rarely paired with each other, and their town's long routes are slow.
- **Fix.** That clause is gone.
- **Cost.** Congested homes can get their town refused again.
- **Test.** `Dissent.OfWitnessesWithSlowRoutesAbroadHoldsTheirTownAgainstAFlood`.
