# Far liars took a town whose few witnesses peer badly with each other

Status: fixed

- **Found by** a model that checked the rule's stated assumptions. No release had this. 20 liars passed before three witnesses who were 40 ms apart.
- **Cause.** [Dissenters who are slow with each other](strays-that-disagree-outvote-a-town.md) had one voice.
- **Fix.** That holds only against a side in credit, and for dissenters who have none or [look congested](congested-homes-refuse-their-town.md).
- **Cost.** 0.1 points verified over five families, and 0.4 of `spread`, on seeds 100 to 111.
- **Test.** `Dissent.OfWitnessesWhoPeerBadlyWithEachOtherHoldsTheirTown`.
