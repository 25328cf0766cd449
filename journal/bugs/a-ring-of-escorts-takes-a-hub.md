# Real machines around a central town carry far ones into it

Status: fixed
- **Found by** a model that attacked version 3 of the rule.
- **Cause.** The schedule favours small towns, so the ring is most of a liar's panel, and joins it to the honest. The jury's veto stops only some. This is the arena's `ringed-hub`. None of them is proven.
- **Tests.** `Ring.OfRealMachinesAroundAHubDoesNotProveFarFounders`.

## The mend

A relay that is not steady, and that much of its town finds slow, needs half of its jurors. A ring around a town with no jury [still wins](escorted-founders-pass.md). [Its cost](../rule-3-last-mends.md) is recorded with the others.
