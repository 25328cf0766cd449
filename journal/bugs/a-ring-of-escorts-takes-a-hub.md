# Real machines around a central town carry far ones into it

Status: open
Known issue: Far liars are verified in a central town | They have standing, and colluders have real machines in many small sites around it | Ring.OfRealMachinesAroundAHubDoesNotProveFarFounders

- **Found by** a model that attacked version 3 of the rule.
- **Cause.** The schedule favours small towns, so the ring is most of a liar's panel, and joins it to the honest. The jury's veto stops only some. This is the arena's `ringed-hub`. None of them is proven.
- **Tests.** `Ring.OfRealMachinesAroundAHubDoesNotProveFarFounders`.
