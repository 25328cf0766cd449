# Three congested homes got their remote town refused

Status: fixed

- **Found by** a model that tested the mend for [badly peered witnesses](badly-peered-witnesses-lose-their-town.md), which made it worse. With 40 ms on two lines, the other 12 in Sydney were `contested`.
- **Cause.** Each dissenter in credit had a voice of its own, and a congested witness keeps its credit.
- **Fix.** Against a side in credit, a dissenter has no voice if it is 30 ms slow with everybody, and 15 ms on its long routes. Others share one if their time with each other is the sum of their lines.
- **Cost.** Liars in credit can use that against honest witnesses who are quick with nobody, if those have slow routes abroad or are twice as far from each other as from the liars. Homes still refuse a town that has no credit.
- **Test.** `Dissent.OfCongestedHomesDoesNotRefuseTheirTown`.
