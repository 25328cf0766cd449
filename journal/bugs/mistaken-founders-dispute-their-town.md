# Founders with mistaken claims get the town that they name refused

Status: fixed

- **Found by** a model that traced the arena's refused founders.
- **Cause.** A founder that is elsewhere finds the whole town slow, and so dissents, though its own times show that its claim is the wrong one.
- **Fix.** A witness without a seat cannot dissent if both ends find over 30% of its far pairs too quick for its claim.
- **Test.** `Founders.WhoseClaimsAreMistakenDoNotCostTheTownThatTheyName`.
- **Cost.** None was measured.
